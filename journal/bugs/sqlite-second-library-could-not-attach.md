# A second SQLite library could not attach a tenant

## How it showed

An independent test of SQLite's statement hook, by a model, found it. A program loaded the extension into
Python's `sqlite3` and into APSW. An `ATTACH` in the second failed with `SQLITE_MISUSE`.

## The cause

The extension called the first library's routines on the second one's connections, and gave the second strings
from the first one's allocator. That was always unsound, and the check of the locking mode made it an error.

## The fix

The routines are [kept for each library](../sqlite-several-libraries.md).

## The test

`a_second_library_is_served_by_its_own_routines`, in `crates/tidewell/tests/sqlite/libraries.rs`.
It checks that the first library allocates nothing while the second works.

## What it cost

A ninth library in one process cannot load the extension.
