# A pragma that is prepared but never run keeps an old snapshot

## How it showed

An independent test of SQLite's statement hook, by a model, found it. While a cursor on an attached tenant
was open, a program prepared `PRAGMA locking_mode=EXCLUSIVE` and finalized it. It closed the cursor early, and
its next query missed a confirmed commit.

A trace hook, a `VACUUM` of the tenant, the pragma and a failed prepare likewise left a new table unknown.

## The cause

The pragma takes effect as it is prepared, but SQLite calls no profile hook for a statement that never ran.
In the second case, `VACUUM` ends by restoring the hooks from before it, which removes the extension's.

The hook missed the pragma in [other cases too](../sqlite-statement-hook.md#what-the-hook-misses).

## The fix

[The extension's authorizer](../sqlite-authorizer.md) sees the pragma as it is prepared, and carries it out for
all databases but the tenants.

## The test

`a_pragma_that_is_prepared_but_never_run_keeps_no_snapshot`,
`a_vacuum_that_restores_a_trace_hook_keeps_no_snapshot` and four more, in
`crates/tidewell/tests/sqlite/kept_locks.rs`, were expected to fail, and now pass.

## What it cost

[The decision](../sqlite-authorizer.md) has the costs, and the case that remains.
