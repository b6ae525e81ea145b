# A transaction that began with idle DDL was busy despite its busy_timeout

## How it showed

An independent test of the fixes to SQLite's snapshots, by a model, found it. Four connections ran `BEGIN;
CREATE TABLE IF NOT EXISTS …; INSERT …; COMMIT`. About half of the transactions failed at once with `database
is locked`.

## The cause

[An earlier fix](sqlite-idle-ddl-took-the-write-lock.md) made such a transaction begin as a reader. SQLite
calls no busy handler when a reader turns writer.

## The fix

Such a statement begins as a read only outside a transaction, or in a read-only database.

## The test

`a_transaction_that_begins_with_such_a_change_is_not_overtaken`, in `crates/tidewell/tests/sqlite/writers.rs`.

## What it cost

That undoes a part of the earlier fix. On a connection that may write, a transaction that begins with idle DDL
and then only reads can keep writers out until it ends. The extension cannot know whether a write will follow,
and one commonly does.
`so_it_is_after_a_begin_on_a_connection_that_may_write` shows it, and is expected to fail.
