# One hook keeps attached tenants out of exclusive mode

## The problem

SQLite shows `PRAGMA locking_mode=EXCLUSIVE` only to the main database's file, and then
[never unlocks an attached tenant](sqlite-exclusive-mode.md). The first fix had two mechanisms. `LockWatch`
wrapped the main file's methods, and a profile hook covered a main database in memory.

Both rested on a wrong guess. The main file is not one connection's own, so `LockWatch`
[crashed programs](bugs/sqlite-shared-main-file-crashed-the-program.md) with a shared cache. And the hook
waited for the end of the transaction, although no hook follows
[a closed cursor](bugs/sqlite-closed-cursor-kept-a-snapshot.md) or
[a failed prepare](bugs/sqlite-failed-prepare-kept-a-snapshot.md).

## The options

`LockWatch` is in commit `5181122d`. Of these options, only the last was built.

| Option | Verdict |
|---|---|
| Wrap the main file with a table that is never freed | The wrapper cannot learn which connection is calling, so it cannot reset that connection's tenants. |
| Have such a wrapper decline the pragma | The main database would not get the mode, even if only another connection had a tenant. |
| Reset all databases while a schema is read | The main database would lose the exclusive lock on which its program may rely. |
| Always use `sqlite3_trace_v2` | Drivers trace with it, so plain use would lose its tracing for the sake of a rare pragma. |
| **Set the profile hook for every attached tenant, and reset the tenants as the pragma ends** | Chosen. It shares no memory between connections. |

## The cost

Every connection that attaches a tenant loses its deprecated `sqlite3_profile` and `sqlite3_trace` hooks.
Each of its statements reads the clock twice, searches its own text, and lists the databases. That was not
timed.

## What remains

The hook can miss the pragma. The check at each lock covers that, unless the tenant is already locked or its
schema is being read. These tests in `crates/tidewell/tests/sqlite/kept_locks.rs` are expected to fail:

| Test | Why the hook misses the pragma |
|---|---|
| `a_trace_hook_that_is_set_amid_such_a_transaction_keeps_no_snapshot` | Setting a trace hook removes it. |
| `nor_does_it_if_a_trace_hook_was_set_just_before_the_pragma` | The same. |
| `a_sqlite_without_profile_hooks_keeps_no_snapshot_of_a_transaction` | It cannot be set. |
| `a_pragma_that_is_left_unfinished_keeps_no_snapshot` | A pragma takes effect as it is prepared. |

`LockWatch` covered all but the second if the main database was a file, so there they are open again. They
need a pragma within a transaction, whereas the crash needed no pragma at all.

The hook also misses [a pragma that is never run, or that follows a `VACUUM`](bugs/sqlite-abandoned-pragma-keeps-a-snapshot.md).
