# A SQLite statement that wrote nothing took the write lock

## How it showed

An independent test of the SQLite extension, by a model, found it. `CREATE TABLE IF NOT EXISTS` for an
existing table was busy beside a writer, even with `mode=ro`. After `BEGIN` it kept every writer out.

## The cause

The extension takes the write lock early if `sqlite3_stmt_readonly` is false, which it is for such a
statement.

## The fix

A read-only database never takes the lock early, nor does `CREATE … IF NOT EXISTS` or `DROP … IF EXISTS`.

## The test

`a_change_of_the_schema_that_has_nothing_to_do_is_a_read`, in `crates/tidewell/tests/sqlite/writers.rs`.

## What it cost

If such a statement does have work to do, it begins as a reader, and so needs a `busy_timeout` beside other
writers.

After a `BEGIN` [that did not help](sqlite-idle-ddl-defeated-the-busy-timeout.md), so there a connection that
may write takes the lock early again.
