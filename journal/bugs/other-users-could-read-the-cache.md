# Any user of a server's machine could read every tenant's pages

## How it showed

The cache's files had the mode 0644 and its directories 0755. The user `nobody` could list them, on a cluster with keys.

## The cause

They were made with the default modes, so only the umask protected them.

## The fix

Files are made with 0600 and directories with 0700. At each start the server also sets `layers/` to 0700, which hides
what an earlier version left in it without a visit to each file. If it does not own that directory, it logs a warning.

## The test

`no_other_user_of_the_machine_can_read_a_servers_cache`, in `tidewell/tests/access/secrets.rs`.

## What it cost

A tool that measures or copies the cache must run as the server's user.
