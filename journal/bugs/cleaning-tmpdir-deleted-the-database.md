# Cleaning `TMPDIR` deleted the database

An independent test of PostgreSQL, by a model, found this. The manual had a warning.

## How it showed

`rm -rf "$TMPDIR"/*` beside a running primary durably removed the database's files.

## The cause

The mount is below `TMPDIR`, and `rm` descends into mounts.

## The fix

The mount's root lists as empty. The data directory is an entry of it that only its name finds, so the path that the
command prints works as before, and no walk from above reaches it.

Another place for the mount would only move the danger. A private mount namespace would keep users from `pg_hba.conf`.
Refusing removals by other programs would break editors and `pg_archivecleanup`.

The test is `emptying_the_temporary_directory_removes_nothing_from_the_database`.

## The cost

The path has one more part. A cleaning still removes the socket, so new local connections need a restart.
