# SQLite's writers take turns and share PUTs

The turns remain, but [the shared PUTs were given up](sqlite-reads-only-durable-commits.md).

## The problem

Every connection had the commit before its own saved first, and only then read a page. With a store of
20 ms, 16 writers therefore made 43 commits a second in all. They polled for the lock, so the unluckiest
made a hundredth of the luckiest one's commits, and the p99 was 4.7 s. A point query beside one writer took
24 ms, because it waited for a commit that nobody had been told of.

## The design

1. The owner keeps an advisory FIFO lock in memory. It replaces the lock entries in the log.
2. A writer takes the lock before it reads, and reads at the end of the *ingested* log.
3. It passes the lock on when its commit is ingested, and waits for the flush after that.
4. Each entry's stamp names the last commit that may be confirmed before it is durable, which only `NORMAL` does.
   A reader has that commit saved, and otherwise reads at the durable end.

SQLite takes its shared lock and validates its cache before it says that it wants to write. The extension
finds out earlier, by asking whether the running statements are read-only. That is certain only if the connection
has no other database open, so other connections begin as readers.

## Why it is safe

| Promise | Argument |
|---|---|
| A `FULL` commit, and all that it read, is durable when it returns. | Its append names the position and digest of the log that it read, and the log becomes durable in order. The commit returns once its own mark is durable, or once its stamp has been read in the durable history. |
| A write transaction that changed nothing has read nothing that can be lost. | Its `COMMIT` saves the log through its snapshot, and must then find the snapshot's stamp in the durable history. |
| A reader sees every commit that was confirmed before it began. | It reads the marks after it began. A commit that was confirmed as durable is within their durable end. Any other is at or below `confirmed_early` in the last stamp: a pen carries that field forward, and a new pen starts only when all such commits are durable. If the stamp cannot be read, the whole log is saved. |
| A reader sees nothing that can be lost. | It reads at a durable position, apart from its own `NORMAL` commits. |
| A writer never mixes two histories. | It reads the last stamp in the generation that gave the marks, and every later read brings that stamp along. A random pen writes each position once, so an equal stamp means an equal history. |
| "Busy" means that the commit never happens. | It is said only when the durable history has another pen's entry after the commit's start and at or below its position. If the log ends too early to show that, the writer appends a *fence* at that position. |
| A `NORMAL` commit is as safe as before. | Nobody builds on it before it is durable, so its writer can still send it again. A commit that rests on others' unsaved log is never confirmed early. |

None of these uses the lock. After a crash, each waiting writer sends its commit again as soon as the one below
it is back, and gives up after about two seconds.

What is weaker: statements *inside* a write transaction can see a commit that is later lost. Its `COMMIT` then
fails. Its `ROLLBACK` waits for the same flush, but SQLite ignores an error there.

A writer that died before it asked for its flush left a commit that no reader saved. That commit overtook every
transaction that began as a reader, until the server's timer saved it. So a writer that is overtaken now asks for the flush.

## Options

Only the chosen design was built.

| Option | Why not |
|---|---|
| A queue of waiters in the log | Each waiter's entry would conflict with the holder's commit. |
| A mutex in the process | It does nothing for several processes. |
| Say "busy" at the reserved lock, and move to the end of the log at the retry | SQLite sleeps for a millisecond while the lock is held, and a program without a `busy_timeout` fails. A variant remains for transactions that begin as readers. |
| Wait in the queue for a fixed time | SQLite's handler sleeps for up to 100 ms between tries. Once the queue is longer than the fixed time, each turn would begin with such a sleep, and keep it long. So a writer gives up only when the queue has stopped moving. |
| Confirm contended `NORMAL` commits early | Either the next writer saves each under the lock, at 45 commits a second, or a commit's survival depends on another process. |

## Results

`scripts/time-sqlite --jobs writers`, on an AMD EPYC (Zen 5) at a load average of 20 to 110, with a store of 20 ms.
The first two columns are single runs. The last is the median of three, with their range.

| | Before | Group commit | And the cache kept across others' commits |
|---|---|---|---|
| One `FULL` writer, ms (always 1.06 PUTs) | 24.2 | 23.4 | 23.8 (23.6 to 24.0) |
| 16 `FULL` threads, commits/s | 45 | 338 | 314 (258 to 353) |
| 16 `FULL` processes, commits/s | 43 | 217 | 325 (240 to 336) |
| Their p99, ms | 4,680 | 86 | 76 (71 to 93) |
| The fewest commits of one, as % of the most | 1 | 96 | 98 (97 to 99) |
| 16 `NORMAL` processes, commits/s | 1,540 | 252 | 269 (269 to 336) |
| The fewest commits of one, as % of the most | 0.02 | 97 | 97 (88 to 98) |
| A point query alone: median, ms | 0.18 | 0.033 | 0.076 (0.034 to 0.16) |
| The same beside a `FULL` writer | 23.8 | 0.10 | 0.092 (0.070 to 0.16) |

Three more runs of the last design, at a load average over 100, gave 245 commits a second for processes, and 0.036
and 0.089 ms for the point query. The noise hides what keeping the cache gains here. In a test with 500 cached
pages, a reader fetches 2 after another's commit, and not all of them.

A tenant has one PUT in flight, so a commit waits for about two. That bounds 16 writers at 16 / 46 ms, or 350 commits a second.

## Contended `NORMAL` writers

Fairness cost `NORMAL` its rate. The 1,540 commits a second were those of one writer, which kept the
lock while 15 starved. Now each commit rests on another process's unsaved log, which its own writer
could not send again. So it waits for the store, exactly as under `FULL`.

*Time slices* were built to win that back, and are on the branch `sqlite-lost-time-slices`. On every
ninth contended turn, a writer that never paused kept the lock for 50 ms, and waited for the store
only at the start. It put the slice off if it had queued for 150 ms. These are three runs each, side
by side on 12 cores each of an AMD EPYC (Zen 5):

| | A turn for each commit | Time slices |
|---|---|---|
| One writer, commits/s | 1,564; 1,372; 1,393 | 1,470; 1,421; 1,318 |
| 16 writers, commits/s | 349; 350; 350 | 402; 493; 471 |
| Their slowest commit, ms | 120; 98; 117 | 295; 291; 294 |
| The fewest commits of one, as % of the most | 99; 99; 99 | 52; 48; 50 |

The slices lost. Besides the waits, a server's crash could lose a slice's confirmed commits, since the
queued writers are quicker than the resend. The wrong guess was that a commit within a slice takes
0.15 ms. It takes 0.65 ms, with three round trips, and each slice costs about two PUTs of idle lock.

Confirming every contended commit early was not built. One killed writer and one crash would then lose
the confirmed commits of all the others. A program that needs more than 350 commits a second can send
them through one connection, or put several changes in a transaction.
