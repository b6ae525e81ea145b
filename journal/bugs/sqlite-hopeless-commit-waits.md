# A COMMIT that cannot succeed waits out its busy timeout

## How it showed

An independent test of SQLite under load and faults, by a model, found it.
A transaction wrote two tenants. The second was moved, and another connection wrote to it. `COMMIT` was busy only
after its 20 s, and kept the first tenant's write lock meanwhile.

## The cause

A later tenant must say "busy" at its exclusive lock, before any database has synced. SQLite runs the busy handler
there, although a transaction that was overtaken can never commit.

## The fix

This bug is open, and no fix was built. An extended code would skip the handler, but SQLite then rolls back, and a
driver that repeats its commit is told that it succeeded. Releasing the other tenants' locks early is untried.

## The test

`testing/known-issues/sql/hopeless_commit_holds_another_tenants_lock.py` is expected to fail.
