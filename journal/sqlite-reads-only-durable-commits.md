# SQLite reads only durable commits

## The problem

Under [group commit](sqlite-group-commit.md), a writer read commits that still waited for the store, and its
own `COMMIT` failed if they were lost. The wrong guess was that programs act only after a `COMMIT`. A
[failed constraint](bugs/sqlite-duplicate-of-a-lost-row.md) has none, and
[some transactions that look like writers](bugs/sqlite-idle-ddl-read-a-lost-commit.md) end as readers.

## The options

Only the last was built. Group commit is in commit `152a20a0`.

| Option | Verdict |
|---|---|
| Check at the end of every transaction | A failed statement ends with an unlock, whose error SQLite ignores. |
| Wait before a row or an error reaches the program | SQLite does not call a VFS then. It may have every page in its cache. |
| Share PUTs only for statements that return no row | Any of them can fail a constraint, or call a function of the program. |
| Let a program ask for group commit | It would give wrong answers on request, and keep a second kind of snapshot in every path. |
| Hold the lock until the commit is durable | A crash or a killed writer frees the lock, so the next writer would still have to check. |
| **Have the whole log saved before a writer reads** | Chosen. |

`Database::move_to_durable` is now the only way in which a snapshot reaches others' commits. Tentative
snapshots and their checks are gone. The `NORMAL` commits of one connection still shared PUTs,
[until that was given up too](sqlite-confirms-only-durable-commits.md).

## The cost

These are medians of three runs of `bench/sqlite --jobs writers small`, which `scripts/time-sqlite` runs. The
store took 20 ms, and the 32 cores had a load average of 90 to 200. Both columns used the same server. The new
extension was built with the optimized dev profile.

| | Group commit | Durable snapshots |
|---|---|---|
| One `FULL` writer, ms | 25.0 | 24.2 |
| One `NORMAL` writer, ms | 0.53 (0.34 to 0.58) | 0.60 (0.52 to 0.65) |
| 16 `FULL` processes, commits/s | 283 (243 to 310) | 44 (39 to 44) |
| Their p99, ms | 97 | 467 |
| 16 `FULL` threads, commits/s | 239 | 41 |
| 16 `NORMAL` processes, commits/s | 260 | 44 |
| The fewest commits of one process, as % of the most | 97 | 91 |
| A point query beside a `FULL` writer, ms | 0.067 | 0.069 |

On a quiet machine, group commit reached 350 commits a second.
