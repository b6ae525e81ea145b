# A program that replaced both hooks read an old snapshot

## How it showed

An independent test of the extension, by a model, found it. Within a transaction on an attached tenant, a program set an authorizer and a trace hook, and
asked for exclusive mode. Its later transactions read a balance that another connection had changed.

## The cause

[No hook of the extension](../sqlite-authorizer.md#what-remains) saw the pragma. SQLite kept its lock, and answered from its cache.

## The fix

We had thought that SQLite never calls a file for a page that it has cached. It does if the file may be mapped into memory: it asks
`xFetch` first, and reports its error. So a tenant beside a plain main database gets `PRAGMA mmap_size=1`, and an `xFetch` that maps nothing.
That call looks whether the extension's authorizer is still in force. If not, and the mode is exclusive, it makes the mode normal and fails
until SQLite unlocks. It cannot tell whether a new transaction has begun.

## The test

`a_lock_that_was_kept_unseen_gives_an_error_and_no_old_row`, in `crates/tidewell/tests/sqlite/kept_locks.rs`.

## What it cost

Such a tenant pays one call for each page that SQLite visits. In builds for debugging on a busy machine, a join of 50,000 rows by key took
72 to 98 ms in place of 61 to 75. A point query took 0.13 to 0.24 ms, and 0.18 to 0.22 before. A main tenant pays nothing.

## What remains

SQLite never maps the first page. So until the program reads another, `PRAGMA user_version` and the schema can be old.
`nor_does_it_give_an_old_first_page` is expected to fail. A SQLite that was built without mapped files is not helped at all.
