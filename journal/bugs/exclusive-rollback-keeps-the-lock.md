# An exclusive SQLite connection keeps the write lock after a ROLLBACK

Exclusive mode has since been [switched off](../sqlite-exclusive-mode.md), which replaces what this page
says about that mode.

## How it showed

Under `locking_mode=EXCLUSIVE`, a connection began to write and rolled back. Every other writer was busy until it committed or closed,
although that mode is meant to keep nobody out. No answer is wrong, and a plain file stays locked in that mode too.

## The cause

Such a connection asks for the write lock once and never unlocks, so only a commit gives the lock up. If no page has left its cache, SQLite tells the file nothing of a rollback.

## What was given up

The extension could release the lock at once in that mode, but it learns the mode only by running a pragma, and every write transaction of every connection would
have to run one. A rollback hook would displace the program's own.

## The test

`expiry::an_exclusive_connection_that_rolls_back…`, in `crates/tidewell/tests/sqlite`, is expected to fail.

## What it cost

Nothing.
