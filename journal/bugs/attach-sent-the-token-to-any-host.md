# One ATTACH sent the process's token to any host

## How it showed

On a read-only connection, `ATTACH 'file:x?url=http://HOST'` sent the token from the environment to that host, in plain
HTTP.

## The cause

The environment's token was paired with whatever `url` the name had.

## The fix

A token is used only if each of the name's controllers is in `TIDEWELL_URL`, or is the default. That holds for a `token_file` too,
unless a file `TOKEN_FILE.url` lists the controllers that it is meant for. So the destination comes from the environment or from a
file, and a statement can write neither: all that it can put under that name is a database, whose header is no URL.

Trusting the program's own names, and not those of an `ATTACH`, was rejected. SQLite opens both in the same way, and a program
may also put a stranger's text into its own.

## The test

`tokens::the_environments_token_goes_only…`, `naming_the_environments_token_file…`, `a_statement_can_send_no_token_file…`,
`a_token_file_opens_a_second_cluster…` and `a_statement_cannot_write_the_list…`, in `crates/tidewell/tests/sqlite`.

## What it cost

A program that has the URL only in the name is denied until it sets `TIDEWELL_URL`, or writes the URL beside its `token_file`.
SQLite's error log says that the file's token was withheld.

## Attempts to break it

The first fix guarded only the environment's token. An independent review got that by naming its file as `token_file`, and any
other token's file could still be sent anywhere. The list beside the file closed both.

A name can still choose `tls_ca`. That is of use only to somebody who can also intercept the connections to the token's own cluster.

A second review found no way to write the list. But statements could make a database that is valid UTF-8 and holds a certificate, and name it as `tls_ca`. Whoever could also intercept the connection would
have got the token. A PEM file with a zero byte is now refused (`a_certificate_inside_a_database_is_not_trusted`).
