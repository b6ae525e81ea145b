# A large DELETE kept its whole journal in memory

## How it showed

An independent test of applications on SQLite, by a model, found it. Deleting a table's 550 MB of small rows took
650 MB of the program's memory, under `secure_delete=FAST` or `OFF`.

## The cause

The journals moved to a file after 16 MiB of writes to the database. SQLite journals each page that it empties,
but does not write a page that it has freed.

## The fix

The extension also looks at the journals after each 16 MiB that a write transaction reads. It asks each journal
for its size, and moves one that has more than 1 MiB.

## The test

`a_delete_that_writes_few_pages_moves_its_journals_out_of_memory`, in `crates/tidewell/tests/sqlite/large.rs`.

## What it cost

A read adds to a counter. Such a `DELETE` needs room in `TMPDIR`, as the manual says.

## What remains

SQLite makes no call for a page that is in its own cache. So a journal can grow by up to `PRAGMA cache_size`
more before it moves.
