# Why the stampede test failed on busy cores

## The problem

`five_thousand_readers_make_one_request…` sends 5,001 reads of one cold layer down one connection, while another task
evicts the tenant in a loop. The store holds back the layer's table, and then its body. The last read needs only the
table, and must be answered first. The test demands one request for the body, and 5,000 exact answers that each say
that they waited for the store.

With 40 copies at once on busy cores, it had failed 7 times in 160. The first guess was a lost wake-up. That was wrong.

## The evidence

A throwaway build of the server logged each request to the store and each eviction, with two counts: how many reads had
*begun* (had been polled once), and how many had *asked for their block*. On 12 cores, of a machine that other work
kept at a load of about 60, 44 runs of 200 failed, in four ways.

| Runs | Symptom | What a typical trace shows |
|--:|---|---|
| 4 | More than one request for the body | The first extent arrived at 318 ms and was evicted at 433 ms, when 4,946 of 5,000 reads had asked for their block. Read 4,947 downloaded it again. |
| 9 | No answer for 90 s | The table arrived when 3,503 reads had begun, and was evicted when 4,883 had. A later read asked the store for the table again. The test holds every request for the layer until the last read is answered, so each waited for the other. |
| 30 | The first answer was not for the last read | 1,657 reads had not begun when the table arrived. A later batch printed such answers, which were `overloaded`. |
| 1 | An answer said that it had not waited for the store | 13 reads began only after the body had started to arrive. |

There were three causes.

1. **Nothing protected a layer between a read's two steps.** A read waits for the table, and then asks for its block.
   The layer is downloaded for the reads that wait for the table, but a thread that lacks a core can resume them later
   than the download ends. An eviction then dropped the table or the blocks that those reads were about to use.
2. **Load shedding took a lack of processor time for overload.** A thread refuses reads once its queue has stood for
   250 ms. The burst is far less work than that, but with a tenth of a core it stood for longer.
3. **The test's barrier was not one.** It took the answer to a ping as proof that every earlier read had begun. But a
   server with a backlog queues a cold read, often on another thread, without polling it. A read that begins after
   its bytes have arrived rightly says that it did not wait.

## The fixes

1. A read takes a *guard* on each layer whose table it waits for, and keeps it until it has its blocks. An eviction
   of a guarded layer is postponed until the last guard is dropped (`residency/guards.rs`). Keeping the downloaded
   extents in memory for the waiting reads would also work, but that memory would be in no budget.
2. A thread begins to refuse reads only when it has also used 250 ms of processor time since its queue was last short.
   On a core of its own, that is the same moment as before.
3. The test now waits until `tidewell_table_misses_total` shows that all 5,001 reads wait for the table. It keeps every
   assertion, and adds that no read is answered before that. It still does not wait for the reads to get from the
   table to their blocks, since that is the race of cause 1. We could have made the server hold a ping back until
   earlier reads had begun, but clients use pings to tell a dead server from a busy one.

Each row is one batch of `scripts/stampede`, with 40 copies at once on 12 cores.

| Server | Test | Passed | Failures |
|---|---|---|---|
| Before | Before | 156 of 200 | The four kinds above |
| Fixes 1 and 2 | Before | 487 of 500, in two batches | Only the last kind. In the second batch the test compared the bytes too, and they were right. |
| Without fixes 1 and 2 | New | 186 of 200 | 10 refused with `overloaded`, and 4 with more than one request |
| Fixes 1 and 2 | New | **500 of 500** | |

The redesign of the serving path later removed the load shedder, and fix 2 with it. At `dcd28da` the test passed 500 of
500 again, with 40 copies at once on 8 cores.

## What is left

A guard does not hold an extent against the disk cache's own replacement, nor when the disk has no room for the
download. Reads that come late then fetch their own ranges. That costs requests, and changes no answer.
