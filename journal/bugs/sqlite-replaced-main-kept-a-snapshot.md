# After sqlite3_deserialize, exclusive mode kept a tenant's old snapshot

## How it showed

An independent test of the fixes to SQLite's snapshots, by a model, found it. A tenant attached another. The
program replaced the main database by a copy in memory, and asked for exclusive mode. It never saw another
commit.

## The cause

An attached tenant stopped checking its mode once it had seen that the main database was a tenant, which
declines the pragma.

## The fix

Only a tenant that is itself the main database stops checking.

## The test

`a_tenant_keeps_no_snapshot_after_the_main_tenant_is_replaced`, in
`crates/tidewell/tests/sqlite/kept_locks.rs`.

## What it cost

A tenant that a tenant has attached runs one small pragma for each transaction, and sets the profile hook.
