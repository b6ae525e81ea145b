# A pragma that is prepared but never run keeps an old snapshot

## How it showed

An independent test of SQLite's statement hook, by a model, found it. While a cursor on an attached tenant
was open, a program prepared `PRAGMA locking_mode=EXCLUSIVE` and finalized it. It closed the cursor early, and
its next query missed a confirmed commit.

A trace hook, a `VACUUM` of the tenant, the pragma and a failed prepare likewise left a new table unknown.

## The cause

The pragma takes effect as it is prepared, but SQLite calls no profile hook for a statement that never ran.
In the second case, `VACUUM` ends by restoring the hooks from before it, which removes the extension's.

## The fix

This bug is open, and no fix was built. Only the authorizer and the main file see the pragma as it is prepared.
The authorizer is the program's own, and a wrapper of the main file
[crashed programs](sqlite-shared-main-file-crashed-the-program.md).

## The test

`a_pragma_that_is_prepared_but_never_run_keeps_no_snapshot` and
`a_vacuum_that_restores_a_trace_hook_keeps_no_snapshot`, in `crates/tidewell/tests/sqlite/kept_locks.rs`,
are expected to fail.
