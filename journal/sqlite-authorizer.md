# The extension takes a connection's authorizer if that is vacant

## The problem

`PRAGMA locking_mode=EXCLUSIVE` sets a flag in every attached pager as it is prepared. A pager that is locked at
that time never unlocks, and answers later transactions from its cache without one call to its file.
[The statement hook](sqlite-statement-hook.md) hears of the pragma only as it ends, and six tests showed an old
snapshot where the hook missed that. Likewise, `ATTACH 'file:?vfs=tidewell'` calls no method of the VFS.

## The options

By the source of SQLite 3.55, just two callbacks run before the pragma takes effect: the authorizer, and
`xFileControl` of the main database. Only the last option was built.

| Option | Verdict |
|---|---|
| Really hold the write lock in that mode, so that the snapshot stays the newest | The extension would have to know of the mode, which is the problem itself. |
| Refuse the pragma in a wrapper of the main file | A main database in memory has no file, and the wrapper [crashed programs](bugs/sqlite-shared-main-file-crashed-the-program.md). |
| Turn off SQLite's cache for attached tenants, so that each transaction reads page 1 | It was timed with pragmas; see below. It is not enough, since SQLite reads no page of an empty database, and a program can set `cache_size` again. |
| Always set an authorizer | It would silently remove one that confines untrusted SQL. |
| **Set an authorizer only where there is none** | Chosen. It also sees the `ATTACH`. |

These are medians of five runs, on an attached tenant of 100,000 rows and a busy machine.

| SQLite's cache | A scan | A join by key | 100,000 inserts into an index |
|---|---|---|---|
| 2 MB, the default | 27 ms | 421 ms | 130 ms |
| 64 MB, which holds the table | 12 ms | 106 ms | 140 ms |
| None | 17 ms | 456 ms | 648 ms |
| None, with `cache_spill=250` | 16 ms | 351 ms | 133 ms |

## A wrong guess

Earlier pages gave up on the authorizer because it "is the program's own". Most programs set none, and one that
sets its own later simply replaces ours. The obstacle is one that was set earlier, since SQLite has no call that
returns it. `ffi/authorizer.rs` finds it without knowing a connection's layout. It copies the connection's
allocation, sets a probe, and reads in the copy what the probe has replaced. From then on it writes those two
words itself, which unlike `sqlite3_set_authorizer` expires no statement.

The authorizer is set on the connection that loads the extension, on each new one, and at each `ATTACH` of a
tenant. For the pragma, it sets the mode itself, resets the tenants, and turns the program's statement into a query
of the mode. SQLite's manual forbids statements within an authorizer. But for a pragma, SQLite calls the authorizer
directly before `SQLITE_FCNTL_PRAGMA`, in which the extension has always run them.

## No documented interface does the same

To read the opaque connection is outside SQLite's contract. A design within it would have to do two things, and can
do neither.

1. **Know that the place is vacant.** Take two connections, one without an authorizer, and one with an authorizer
   that forbids a single table. Every documented call answers alike on both until that table is used. So the
   extension would have to treat them alike, and either leave the first unguarded or strip the second.
2. **Give the main database its mode, and not the tenants.** An authorizer may only allow, ignore or deny the whole
   pragma.

These designs were weighed by reading, and not built.

| Design | What goes wrong |
|---|---|
| Set the authorizer only on new connections, from the automatic extension | An automatic extension that was registered earlier runs first, and an authorizer that it sets would be removed in silence. The connection that loads the extension, as in the manual's first example, would be unguarded. |
| Set no authorizer | The old snapshots of six tests return, also in plain use of APSW, and an `ATTACH` of an empty name loses commits again. |
| Refuse to attach a tenant to a plain database | The manual's first example would fail. |
| Find the place on a connection of the extension's own | Opening it runs the program's automatic extensions, within the load. One that loads Tidewell under a lock would deadlock. |
| **Read the two words** | Kept. It assumes that a connection is one allocation of SQLite's that holds both, as it is in 3.40 and 3.55. |

The last is the safest, since each of the others fails on today's SQLite. Its reads stay within the size that
`sqlite3_msize` gives, and it fails closed if the probe is not found.

## The third word

Two bugs came from guessing whether SQLite is preparing a statement. A [suspended authorizer](bugs/sqlite-overwrites-an-authorizers-context.md)
passed for a vacant place, and the lock of [a failed prepare](bugs/sqlite-denied-a-new-table.md#within-a-function) passed for
that of a statement that begins. Only the last option was built.

| Option | Verdict |
|---|---|
| Look for the half-built statement among the connection's statements | An `INSERT` or a `DELETE` looks its table up before SQLite makes that statement. |
| `EXPLAIN` each running statement, to see whether it needs this database | It repeats the effects of pragmas, and a failing `EXPLAIN` asks for the lock again. |
| Always grant a failed lock on a decoy | `PRAGMA user_version` checks no cookie, and would read the decoy. |
| **Read the connection's pointer to its parser** | Since 3.38 it is set for the whole of a prepare. One probe finds it, as the word that points into the probe's own stack. If none is found, a prepare is assumed. |

## The cost

SQLite calls the authorizer for each table and column of a statement that it prepares, also on connections without
tenants. It returns after two comparisons, which was not timed. Setting an authorizer expires a connection's
statements, so the probe [runs only once](bugs/sqlite-attach-expired-statements.md) for each library.

## A program's own authorizer

A program that set or cleared the authorizer had only the statement hook, with its gaps.

| Option | Verdict |
|---|---|
| Refuse to lock an attached tenant under a foreign authorizer | It would stop every such program, although hardly any asks for exclusive mode. |
| **Put ours back at each lock and each statement's end, and call the program's first** | Chosen. The file of a tenant keeps the program's authorizer, and gives it back as it closes. |

We had thought that calling the program's authorizer from ours would gain nothing, since the program can replace ours
at any time. But to find ours missing is itself the news: only then can a pragma have gone unseen. The tenants are then
reset, and refuse a lock at which they cannot be. That replaced the deferred reset, the check of a kept snapshot, the
fallback to `sqlite3_trace_v2`, and the search of each statement's text.

## What remains

A program can replace the authorizer, remove the hook and prepare the pragma, all while a tenant is locked. SQLite then
calls neither the tenant's file nor a hook of the extension before the stale row: `sqlite3PagerSharedLock` does nothing
for a pager that has kept its lock. Only the lack of a cache would force a call, and the first table says why that is
not enough. That proved [wrong for every page but the first](bugs/sqlite-replaced-hooks-kept-a-snapshot.md). The rest is assumption D of the guarantees.
