# SQLite under a web application

A trial with Django, by a model, found three faults. A warm query for 1,000 rows by index took 1,119 round trips,
and again on each new connection. Workers hung in their commits in an outage of the store. And after a restore,
persistent connections failed for ever. The tests are in `crates/tidewell/tests/sqlite/applications.rs`.

## Round trips

[Prefetching along an index](sqlite-prefetch.md#rows-by-index) began only after a read had waited for the store. That condition
is gone. Of the designs for a cache, only the second was built.

| Option | Verdict |
|---|---|
| One cache that open connections share | They are at different snapshots, so each page would need the range of commits for which it holds, and each read a lock. |
| **A closed connection leaves its cache to the next** | The next checks it as an idle connection checks its own, so it needs no new rule. Connections that are open together still fetch for themselves. |

These counts are for 1,000 rows of 1,000 bytes, each on a page of its own.

| Of a warm table of 97,000 rows | Before | After |
|---|---|---|
| A process's first connection | 1,020 pages in 1,018 requests | 1,060 pages in 34 requests |
| Its next connection | The same again | No page |

Rows that lie only four pages apart used to pass for a scan, which fetched 3,649 pages in 25 requests. They now take
under 1,200 pages, in under 60 requests.

## Django

These are medians of three runs of `scripts/time-sqlite --jobs django`, with their ranges, in requests a second. The build was not a release, and the machine's
32 cores had a load of about 100, which slows every round trip. The aim was 80% of a plain file for reads. It was not met here, and no quiet machine was free.

| Four workers | Plain file | Tenant |
|---|---|---|
| Only reads | 334 (283 to 421) | 199 (198 to 223) |
| 10% writes | 451 (340 to 530) | 152 (135 to 191) |

The recipe opens a connection for each request. That fetches no page, but it asks the controller for the route, and each transaction asks the owner for its marks.
Those questions keep a snapshot fresh, so we left them in.

## Outages

Only the last option was built.

| Option | Verdict |
|---|---|
| The server refuses the write lock | PostgreSQL's role rests on that lock too, and a refusal means that another writer has it. |
| A shorter wait for a commit | The commit would be in doubt, and not refused. |
| **The route says `storeless`, and the extension refuses the commit before it sends it** | A connection asks for its route every two seconds anyway. |

The refusal comes at the commit and not at the lock, so that a `BEGIN IMMEDIATE` that only reads still works. It is `SQLITE_BUSY`,
which programs already know to mean that nothing has happened. A server notices an outage only when its own requests fail, so
the first commits still wait.

That was not enough for Django. Behind the commit that had met the outage, each new writer was busy at its lock, and SQLite retried that for the recipe's
`busy_timeout` of 30 s. Any code but busy would have looked like a commit in doubt. SQLite counts the sleeps that it asks of the VFS and reads no clock, so the extension
now returns from those at once. We also tried to end the wait of the writer that already held the lock. That broke `an_insert_is_not_refused_as_a_duplicate_of_a_row_that_can_be_lost`,
which holds such a writer to its `timeout`, so it still waits.

In one run of `--jobs outage`, with 10% writes and an outage of five minutes, none of Django's 71,000 reads failed. The slowest took 2.1 s.

A connection whose commit is in doubt is busy too, even for a query. To let it read what is durable would be faster, but the
manual tells a program to look on that connection whether its commit has happened. It would then repeat work that is saved later.

## Restores

A route names the tenant's id, which a restore keeps and a new tenant does not. Once a connection has reported that its tenant is
gone, each new transaction looks for a tenant of that id. To go on without any failure would hide the restore from a program
that keeps what it has read.
