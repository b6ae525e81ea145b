# SQLite took an unreachable page for a damaged one

## How it showed

A model found it by reading SQLite's source for callers that ignore errors, and then trying them in an outage. `PRAGMA integrity_check`
succeeded with rows that reported damage. Under `writable_schema`, which the shell's `.dump` sets, SQLite kept the part of the
schema that it had read, and said "no such table" of the rest.

## The cause

Both exist for damaged files, and so carry on after an error of a read.

## The fix

A read that fails while such a schema is being loaded gives `SQLITE_IOERR_NOMEM`, which is the one code that SQLite does not forgive
there. A read that fails during an integrity check also interrupts it, since SQLite 3.40 forgives every code.

## The test

`no_call_succeeds_wrongly_in_an_outage` and the two tests after it, in `crates/tidewell/tests/sqlite/unreadable.rs`.

## What it cost

The errors say "out of memory" and "interrupted", and only `tidewell_error` has the reason. The interrupt also ends the connection's other cursors.

## What remains

SQLite keeps an interrupt in force until no statement is running. So beside an open cursor even `PRAGMA tidewell_error` is
"interrupted" until that cursor is closed, as an independent test of the clients found. The error log has the reason at once.
`a_failed_integrity_check_can_be_explained_beside_an_open_cursor` is expected to fail.

We looked for another way in SQLite's source, and built none. No call withdraws an interrupt, and clearing the flag in memory would
[undo the program's own](sqlite-undid-an-interrupt.md). SQLite 3.40 reports a failed page as damage whatever the code. To fetch the whole
file first, as for `sqlite3_serialize`, would make a check need as much memory as the database.
