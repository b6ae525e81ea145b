# With APSW, an attached tenant kept an old header

## How it showed

An independent test of the fixes to SQLite's snapshots, by a model, found it. A plain file attached a tenant,
ran `VACUUM`, asked for exclusive mode, and was queried. `PRAGMA shop.user_version` then missed every later
commit.

## The cause

SQLite kept the lock with which it had read the tenant's schema. APSW's SQLite lacks `sqlite3_profile`, so no
hook released it.

## The fix

Without that call, a schema that is read in exclusive mode sets the hook through `sqlite3_trace_v2`.

## The test

`a_sqlite_without_profile_hooks_shows_no_old_header`, in `crates/tidewell/tests/sqlite/kept_locks.rs`. It
hides `sqlite3_profile` from the extension.

## What it cost

Such a program loses its own trace hook at that time.
