# SQLite 3.55 failed twice after a restore

## How it showed

A model ran the extension's tests on SQLite 3.55.0, built from the source in the crate `libsqlite3-sys`. After a restore, a connection's
second query was an I/O error too: "SQLite must read its schema again". The manual promises one failure.

## The cause

Within the lock, the extension has SQLite reload a schema that may be of another history. From 3.55 on, SQLite defers that while a running
statement uses the database, as the one that asks for the lock does. The extension noticed that nothing was reloaded, and refused the lock.

## The fix

If SQLite has seen the shifted cookie but has not reloaded, and is not preparing a statement, the lock fails with `SQLITE_SCHEMA`. SQLite then ends the
statement, drops the schema, and prepares the statement again by itself. The schema is still trusted only once it has been loaded.

Our first try did nothing. It required the extension's own failing statement to give `SQLITE_ERROR`, which it does not while the reload is deferred.

## The test

`every_kind_of_call_fails_once_after_a_restore_and_then_goes_on` and two more in `crates/tidewell/tests/sqlite/unreadable.rs` fail without the fix,
but only if `CHECK_PYTHON` names a Python with SQLite 3.55. Debian's SQLite is older, so CI does not show it.

## What it cost

On 3.55, that one statement takes its lock twice. A lock whose history is not in doubt takes the same steps as before.
