# PostgreSQL could read the admin token

An independent test of PostgreSQL, by a model, found this.

## How it showed

An ordinary user ran the command with the `admin` token that creating a tenant needs. The superuser read its file by
SQL, and then read another tenant.

## The cause

PostgreSQL runs as the command's user, unless that is root. A token on the command line, or in a file that everybody may
read, was open to it even then.

## The fix

Nothing can hide a file from its own user, so a server refuses an `admin` token that PostgreSQL's user could read. A
token for the tenant alone gives the superuser little that it does not have.

The test is `an_admin_token_that_postgres_could_read_is_refused`.

## The cost

On a cluster with keys, an ordinary user must create the tenant first, and issue a token for it.
