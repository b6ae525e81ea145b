# PostgreSQL writes page images again

## The problem

`tidewell postgres` set `full_page_writes=off`, because [no cut falls inside a page](postgres.md#the-invariants). The guess was that images
exist only to mend torn pages. That was wrong. They also stand in for pages that a later drop has removed, and they protect every standby and base
backup that is made from the WAL. An independent test found three faults that PostgreSQL's own default hides:
[a database that never starts](bugs/a-kill-after-dropping-a-brin-index-ended-the-database.md),
[a branch that never starts](bugs/a-branch-after-a-rollback-never-started.md) and [a torn standby](bugs/a-standby-was-torn-by-a-power-cut.md).

## The options

- **Work around each fault.** Two of the three have workarounds now, for WAL that is already stored. But nobody else tests redo without images, and the
  standby cannot be helped from here.
- **Turn images on only while a standby is connected.** The WAL before it connects, and any archive, would still lack them.
- **Leave the setting to PostgreSQL.** This was chosen. The rule for our defaults is now that none changes what is logged or how it is replayed.

The other defaults were read against that rule. `wal_init_zero=off` is safe because unwritten blocks read as zeros. `recovery_init_sync_method=syncfs`
is safe because the command saves everything before each start. The rest only change timing. `min_wal_size` is no longer set.

## The checkpoints

Each checkpoint costs an image of every page that is changed after it, so frequent ones are no longer cheap. These are single runs of 80,000
asynchronous `pgbench -N` transactions by 16 clients on 300 MB, with PostgreSQL 15 and a store of 20 ms, each ended by a kill. The load average
was 64 to 91 on 32 cores, so trust the bytes, and the times only roughly.

| Images | `max_wal_size` | PostgreSQL's WAL for a transaction | Bytes sent to the tenant for one | Transactions a second | The next start |
|---|--:|--:|--:|--:|--:|
| off | 32 MB | 318 | 2,594 | 3,916 | 3.8 s |
| on | 32 MB | 7,371 | 11,003 | 2,781 | 2.0 s |
| on | 64 MB | 6,958 | 10,522 | 3,820 | 1.9 s |
| on | 128 MB | 6,649 | 10,111 | 3,111 | 2.7 s |
| **on** | **256 MB** | 4,730 | 7,960 | 3,577 | 2.6 s |
| on | 1 GB | 3,315 | 7,562 | 3,728 | 6.4 s |

256 MB has most of the saving in bytes, and its start is no slower than before, since redo fetches no page that it has an image of.
**Uniform updates send three times as many bytes as they did.** That is the worst case, as each transaction changes another page.

`scripts/time-postgres --scale 20 --seconds 6 --runs 2` could not tell the settings apart, because the load average rose from 44 to 96 during its runs.
The first two settings ran under about the same load:

| | Off, 32 MB | On, 32 MB | On, 256 MB, under more load |
|---|--:|--:|--:|
| `pgbench -i`, against a plain directory | 3.2 times | 3.4 to 3.9 times | 2.9 to 3.4 times |
| Asynchronous TPC-B, against a plain directory with the same settings | 0.74 to 0.87 | 0.67 to 0.71 | 0.62 to 0.68 |
| Durable updates a second, by one client | 37 to 38 | 37 to 38 | 36 to 37 |
| The same by 32 clients | 671 to 994 | 655 to 736 | 608 to 620 |
| A start after a kill under durable load | 0.6 to 0.8 s | 0.5 to 0.6 s | 0.8 to 0.9 s |
| The same under asynchronous load | 1.9 to 2.6 s | 2.4 to 2.7 s | 2.2 to 2.9 s |

`wal_compression` was not tried, since the page server compresses what it stores.
