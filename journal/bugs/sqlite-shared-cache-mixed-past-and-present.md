# SQLite's shared cache showed a tenant's present as its past

## How it showed

An independent test of requests, by a model, showed it. After `sqlite3_enable_shared_cache(1)`, a connection
with `lsn=100` returned the newest rows.

## The cause

SQLite shares a cache between databases of one full path name, which left out the position, the cluster and
the token.

## The fix

`xFullPathname` adds a serial number, so no two names are equal. A refusal in `xOpen` was no option, because
SQLite hides the flag from it.

## The test

`the_shared_cache_does_not_take_a_tenants_past_for_its_present`, in `crates/tidewell/tests/sqlite/names.rs`.

## What it cost

`PRAGMA database_list` shows `shop#1` where it showed `shop`.
