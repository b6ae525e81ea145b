# A COMMIT that cannot succeed waits out its busy timeout

## How it showed

An independent test of SQLite under load and faults, by a model, found it.
A transaction wrote two tenants. The second was moved, and another connection wrote to it. `COMMIT` was busy only
after its 20 s, and kept the first tenant's write lock meanwhile.

## The cause

A later tenant must say "busy" at its exclusive lock, before any database has synced. SQLite runs the busy handler
there, although a transaction that was overtaken can never commit.

## The fix

A tenant that finds itself overtaken at that lock releases the write locks of all the connection's tenants. That is
safe, since the lock is a courtesy and each append is checked.

## The test

`a_commit_that_can_never_succeed_keeps_no_other_tenant_locked`, in `crates/tidewell/tests/sqlite/attached.rs`.

## What it cost

One request for each other tenant, in a commit that fails anyway.

## What remains

The `COMMIT` itself still answers only after the `busy_timeout` that its program chose, as the manual says. An extended
code would skip the handler, but SQLite then rolls back, and a driver that repeats its commit is told that it succeeded.
