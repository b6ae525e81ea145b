# The SQLite extension panicked in exit handlers, and closing saved nothing

## How it showed

A C program closed its database in an `atexit` handler, as the destructor of a C++ global does. The extension panicked,
a last statement failed, and the `NORMAL` commits were not saved.

## The cause

Waiting for the connection's runtime needs Tokio's thread-locals, which the C library destroys before it runs such
handlers.

## The fix

Every wait goes through `runtime.rs`, which uses a new thread if the caller's thread-locals are gone.

## The test

`endings::a_program_that_writes_and_closes_in_an_exit_handler…`, in `crates/tidewell/tests/sqlite`.

## What it cost

One short-lived thread for each call that is made so late.

## Attempts to break it

An independent review read the fix and ran the original case again, and found nothing.
