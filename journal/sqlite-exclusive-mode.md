# SQLite's exclusive mode is switched off

## The problem

The extension learns where a transaction begins and ends from SQLite's locks. Under
`locking_mode=EXCLUSIVE`, SQLite locks once and never unlocks. The extension guessed the boundaries
from other calls. It let a writer through without the lock, told a rollback by the order of its
writes, ignored the playback of journals, and changed SQLite's `const` copy of the header. Three faults
remained, in which SQLite makes no call at all:

- [A commit on an old snapshot was confirmed.](bugs/exclusive-commit-had-no-effect.md)
- [A rollback kept the write lock.](bugs/exclusive-rollback-keeps-the-lock.md)
- [A connection whose schema had expired failed for good.](bugs/sqlite-snapshot-expired-for-good.md)

The mode kept nobody out. It only saved a reader one round trip, about 0.1 ms on loopback, and
`BEGIN` saves the same.

## The options

| Option | Verdict |
|---|---|
| Hold the write lock for the connection's life | It runs out in a pause or a failover, so every guess would still be needed. |
| Fail the pragma | Programs set it as a tuning step, and would not start. |
| Answer `normal` | It is not enough. A pragma without a database's name is shown only to the main one. |
| Also reset the mode at write locks and commits | An attached tenant that only reads would keep its first snapshot for ever. |
| **Also reset it at read locks, and after any failure** | Chosen. Only attached tenants pay, with one small statement for each lock. |

## Four obstacles in SQLite

- **Every statement restarts `busy_timeout`,** so a pragma at each lock would make a writer
  [wait for ever](bugs/busy-timeout-never-ended.md). But `sqlite3_file_control` saves and restores that
  counter. The extension calls it on its own file, and runs the pragma inside.
- **While a schema is being read, a pragma that names a database fails,** and logs "corrupt database".
  So the extension first asks for the connection's default mode, and waits until the schema is read.
  An `ATTACH` then ends with the lock still held. At its next call the extension resets the mode, and
  fails that call if the snapshot is no longer the newest.
- **A VFS that answers a pragma cannot name the column.** SQLite names it after the value, so
  `row["journal_mode"]` failed in drivers. The extension now changes the pragma's argument, which it is
  given as a `char*`, to an unknown mode. SQLite then reports the present mode itself. That it sees the
  change is not documented, so a test checks it.
- **SQLite caches a header that says "WAL"** after restoring such a file. The extension now clears
  the flags in a copy, and has SQLite drop its cache at the next lock.

## What remains

A program that sets the mode for all databases inside a transaction, and commits no write to the
tenant, keeps its locks. SQLite makes no call to the tenant in that case.
[A hook on the connection](sqlite-statement-hook.md) hears of the pragma elsewhere.

## The tests

`crates/tidewell/tests/sqlite/exclusive.rs` asks for the mode in four ways. It passes on SQLite 3.40.1
and 3.53.4. The bank cannot run in the shell of 3.53.4, which hides a busy `BEGIN IMMEDIATE` and goes
on with the rest of the line, on a plain file too.
