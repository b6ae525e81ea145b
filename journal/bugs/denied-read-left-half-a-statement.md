# A denied read left half a statement, which COMMIT saved

## How it showed

A token expired during a transaction. An `INSERT … SELECT` failed with "authorization denied", and `COMMIT` then saved
half of its rows. A `DELETE` left an index without a row of its table.

## The cause

The read returned `SQLITE_AUTH`. SQLite rolls the transaction back only after a few codes, such as its I/O errors. After
the others it relies on a statement journal, which many statements do not have.

## The fix

A read, a write and a question for the file's length now give their I/O errors. "Authorization denied" still comes from
opening, locking and committing.

## The test

`tokens::a_statement_whose_read_is_denied…`, in `crates/tidewell/tests/sqlite`.

## What it cost

Such a failure ends the whole transaction, and only `PRAGMA tidewell_error` names the token.

## Attempts to break it

An independent review read the fix and ran the original case again, and found nothing.
