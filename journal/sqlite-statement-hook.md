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

## What the hook misses

The hook can miss the pragma. The check at each lock covers that, unless the tenant is already locked or its
schema is being read.

| Case | Why the hook misses the pragma |
|---|---|
| The program sets a trace hook. | That removes the profile hook, and so does a later `VACUUM`. |
| SQLite lacks `sqlite3_profile`. | It cannot be set. |
| The pragma is left unfinished, or [is never run](bugs/sqlite-abandoned-pragma-keeps-a-snapshot.md). | A pragma takes effect as it is prepared. |

[An authorizer](sqlite-authorizer.md) now covers these. The hook stays for programs that replace it within
a transaction, and no longer searches the text of statements.
