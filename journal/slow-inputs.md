# Requests whose cost the client chooses

The goal is that no single valid request delays another tenant's requests by more than 50 ms. The stalls of seconds
went first. [A profile](#what-a-profile-found) then found the causes of the delays of 50 to 150 ms that were left.
[The last section](#what-is-left) says what the search does not cover.

## The problem

One append of 63 MiB, with five million empty patches to one page, stopped every tenant's reads for 18 to 30 s.
Three things came together:

- The append cut the page's chain 45,000 times, and each cut walked the page's versions from the newest.
- The append did all its work under the tenant's log lock, without yielding.
- A flush request takes that lock, and may arrive on a reader's thread.

Removing the quadratic walk alone would not have been enough. On the old code, appends with no cuts at all held their
thread for 0.5 to 1.8 s.

## The options

| Option | Verdict |
|---|---|
| Limit the records in an append | It changes the protocol, and an entry must arrive whole. Many small appends can also build the same long chain while the store is down. |
| Run large requests on threads of their own | The size of a request does not tell its cost: a read of 256 pages is 2 KB long. The simulation also has only one thread. We do this only for JSON, whose decoder cannot yield. |
| Use Tokio's cooperative budget | A connection's reads from its socket spend the same budget, so a busy connection would turn cheap reads into tasks. |
| Yield by the clock | A simulation would not replay, and a read from memory would have to read a clock. |
| **Count records, and yield after 2,048** | Chosen. The count is deterministic, so tests can assert on it. A slice is as long as its most expensive records make it, which we estimate at up to 6 ms. |

The first four were rejected by reasoning, and not built.

## What changed

- **An append** is parsed and inserted in batches of 1,024 records or 256 KiB. It holds the log lock only to begin and
  to publish its position. A flush that is asked for meanwhile freezes the memtable when the append ends. An append
  of several batches is inserted by a task of its own, so a client that disconnects cannot leave half of it behind.
- **A page's versions** form a skip list. Finding a position among a million versions takes under 100 steps, and took
  up to 4,105.
- **Cuts** are made only after the whole append has been inserted. A cut in the middle of an entry would put a page
  in the cache that lacks the rest of that entry. The cuts in one memtable take at most a quarter of the log's memory.
- **Reads** cannot rely on chains being short, because a cut may be waiting for the store. The pages of one read
  share a time slice, and a long chain is applied 256 versions or one block at a time.
- **A memtable with millions of pages** grows its hash table and sorts its pages in slices.
- **Tables** are decoded a few at a time for each tenant, and large ones on the background threads.
- **JSON** above 256 KiB is decoded, or encoded for a listing of layers, on a thread for blocking calls.

## The search

`scripts/find-slow-inputs` starts a server on two cores for each trial. An attacker sends one append, and then reads,
explains, flushes, evicts, reads again, lists, compacts and deletes. A bystander reads on every reader's thread,
appends, reads over HTTP, asks for its state over HTTP, and reads an evicted page from the store, each every 2 ms.
The last two came later, and are not part of the table in this section. The search starts from ten shapes and mutates the slowest. A shape has
eleven choices, such as the size of a record, the number of pages and where their bases are.

The figures below are from release builds on a virtual machine with 32 cores, while compilers kept its load average
between 20 and 130. The search ran at a niceness of -10. The bystander alone saw delays of up to 21 ms. So the tool
also reports the most CPU time that any one server thread used during a request. That figure ignores time which the
server spent off its cores. It is an upper bound, since the thread may have been working on something unrelated.

The table gives the bystander's longest request in milliseconds, with that CPU time in brackets. A shape was run up to
three times, until it was within 50 ms, and its best run is shown.

| Append | Before | After |
|---|--:|--:|
| 64 MiB to one page, in entries of 112 | over 2,000, when the client gave up | 48 (25) |
| The same, with the page's base in the store | over 2,000, when the client gave up | 43 (18) |
| 64 MiB to one page, in one entry | 1,100 (992) | 22 (21) |
| 64 MiB to five million pages, in one entry | 1,800 (1,600) | 46 (38) |
| 64 MiB to a million pages, in entries of one | 525 (474) | 32 (16) |
| 256 pages with 111 large records each, which compress | 59 (52) | 14 (12) |
| The same, with records that do not compress | 173 (99) | 43 (30) |
| 256 cuts at once, sent to a reader's thread | 165 (95) | 29 (27) |
| 96 MiB of JSON with empty patches | 264 (163) | 19 (18) |
| 96 MiB of JSON with images | 52 (36) | 20 (18) |

A search of eight minutes then brought the total to 77 shapes, in 97 runs. The first run was over 50 ms for 14 shapes,
and all three runs were for 2. The longest delay in any run was 185 ms. Of the 21 runs that were over the limit, the
slowest request was an HTTP read in 16, a binary read in 4 and an append in 1. The server's memory peaked at 766 MB of
its 2,000.

### What it found that we had not thought of

The first run delayed reads by 68 to 106 ms while the attacker read five million pages' layers from the store. One
read needed 40 tables of 131,072 runs each. They compress so well that they passed for small, and were decoded in a row
on the reader's thread. Our first fix let a tenant decode four at a time, and changed nothing: each takes 4 ms, and a
request needs several turns of its thread. The limit now follows the number of background threads.

## Under faults

In one seed of twenty, a tenant of the simulation sends entries of 1,000 to 5,000 changes. Two tenants of the history
check send entries of up to 6,000. We planted a bug that applies the runs of a long chain in the wrong order. The
simulation caught it at seed 2, and the history check recorded wrong bytes within 4 s. Without the bug, 3,393 fresh
seeds passed, of which 153 had such entries.

## What is left

- **Both shapes that stayed above the limit** read 256 pages from the store, each with 111 records of 8 KB that do not
  compress. Their best runs were 55 and 70 ms. That one read downloaded 230 MB at once, and HTTP requests share the
  background threads with those downloads. A read now loads about 1,024 blocks of long chains at once. With that limit,
  the slower shape took 21 to 41 ms in six runs and 67 ms in a seventh. A search of 36 shapes at a load average of
  about 20 then had no run above 47 ms. No test guards the limit yet.
- One run of a long chain whose base was in the store delayed an HTTP read by 182 ms, all of it CPU time. Four more runs
  of that shape took 25 to 55 ms, and we have not found the cause.
- **The search fails on a quiet machine of 8 cores** (`dcd28da`, eight minutes, 72 shapes in 83 runs). Twelve runs were
  over 50 ms. In four, an HTTP read took 57 to 64 ms, three times during the attacker's reads from the store. In nine,
  the bystander's append took 52 to 144 ms. No binary read was over the limit. One shape stayed over it in all three of
  its runs, with 55 ms at best: 64 MiB of shifts of one page, in one entry. Nearly all of each delay was processor time
  of one server thread, and we have not profiled it.
- It sends one large append to a new tenant. It does not build a long history, so a tenant with hundreds of thousands
  of layers is untried. It also does not try TLS, or many requests at once.
- An append of the smallest records takes several times its size in memory while it is inserted. The log's budget
  counts its memtable, but not its parsed batches, which are about 27 bytes for each record.
