# Requests whose cost the client chooses

The goal is that no single valid request delays another tenant's requests by more than 50 ms. The stalls of seconds
went first. [A profile](#what-a-profile-found) then found the causes of the delays of 50 to 150 ms that were left.
The search [passed](#results) by its earlier rule, which took the best of three runs. It now judges every run, and **about one run in a
hundred still exceeds the limit.** [The last section](#what-is-left) names those shapes, and says what the search does not cover.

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

`scripts/find-slow-inputs` starts a server on two cores for each trial. An attacker builds a history and sends one
append. It then reads, explains, flushes, evicts, reads again, lists, compacts, sweeps, raises its horizon and deletes.
A bystander reads on every reader's thread, appends, reads over HTTP, asks for its state over HTTP, and reads an evicted
page from the store, each every 2 ms. The search starts from 15 shapes and mutates the slowest. A shape has 13 choices,
such as the size of a record, the number of pages, the size of a layer, and whether the server speaks TLS.

The rest of this section is about the first version of the search. That had no history, TLS, sweep or horizon, and no
layers below 64 KiB. Its bystander neither asked for its state nor read from the store.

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

## What a profile found

On a quiet machine of 8 cores, the first version of the search failed at `dcd28da`: 12 of 83 runs were over 50 ms, with
up to 144 ms. These were the causes:

- **The allocator** cleared a slab of 32 MiB under the chunk pool's lock, for up to 140 ms. It also gave freed memory
  back on whichever thread next freed a block, for 15 to 35 ms. The pool now maps its slabs, and a thread that serves no
  tenant gives memory back.
- **HTTP reads** queued behind downloads and flushes on the background threads. They now have threads of their own.
- **A large append** was received and hashed in one step, and a read did not count the blocks and tables that it loaded.
- **A cold read** needs several turns of the background threads, and each turn held all of another tenant's requests to
  the store. A tenant's requests now take turns.

At `45e08cc` the search passed, but barely: its slowest shape took 48.7 ms. Its smallest layer was 64 KiB, although a
tenant may ask for 1 byte, which gives one flush 4,096 layers. With that choice and a history of 32 such flushes, it
failed at once. We profiled the server's two cores and kept the samples that fell within a slow request.

| Shape | Cause | Change | Before, ms | After, ms |
|---|---|---|--:|--:|
| 64 MiB to three million pages, in layers of 1 byte | The flush ended 4,096 layers without yielding. | It yields after each. | 47 to 154 | 22 to 29 |
| A cold read above 32 such flushes | The read started a task for each of thousands of layers. | A read loads from 256 layers at once. An eviction takes 64. | 43 to 110 | 18 to 24 |
| 256 long chains in layers of 2 KB | Sixteen threads that created files outweighed the two background threads. | There are two such threads for each background thread, and at least 4. | 37 to 57 | 17 to 33 |
| The same in layers of 900 KB | For 256 tables, the read downloaded the layers around them, up to 125 MB at once. | A tenant has 8 MiB of such downloads in flight. | 16 to 67 | 32 and 37 |

Each range is the bystander's longest request in each of two to nine runs, and most runs were under the profiler. For
the last shape we first counted a request's reply in its tenant's turn. That bound is right, and changed nothing that
we could measure. Three more causes were found by reading: the copy of long chains for the record cache, a collection
of very many layers, and a sweep of them. [The list of bugs](bugs/README.md#from-requests-that-are-valid-and-slow) has the tests.

We also guessed that the limit on a read's loads should weigh each small layer by its size. A cold read of many pages
would then have needed many more round trips, so the limit on bytes is in the fetcher, which can ask for a range instead.

The last shape to be fixed has 32 flushes of 4,096 layers each, and then reads 256 pages while another flush runs.
The attacker's read and the threads that manage memory filled both cores. A background thread yields its core every
few hundred microseconds, and in the profile it then stayed off that core for 14 ms or more, with its queue of tasks.

| Variant | Runs | Over 50 ms | Longest, ms |
|---|--:|--:|--:|
| Before | 18 | 7 | 105 |
| A flush's uploads take turns | 6 | 3 | 69 |
| The same, and no free chunks are mapped ahead of need | 4 | 1 | 60 |
| Uploads take turns, and background threads never yield their core | 3 | 0 | 37 |
| **Uploads take turns, and a yield of over 5 ms stops yielding for 100 ms** | 6 | 0 | 40 |

The samples are small, most ran beside a second trial on other cores, and seven of the first row ran under `perf`.
We kept the yield, because it [halves the p99](peak.md) beside a tenant that writes all it can. We have not measured
what the pause costs there. Our first guess was that the uploads alone were the cause, and the second row refutes it.

## Results

These are release builds on virtual machines with 8 AMD EPYC cores, two of them the server's. The emulator shares the
machine and its disk with the server. Touching fresh memory there costs 0.5 ms for a megabyte, and up to 3.5 ms if the host
has taken it back. The bystander alone saw 2 to 7 ms. Each search ran for 480 s after its known shapes. A shape then counted with
the best of up to three runs, which is the last column. By the present rule, only the searches with no run over 50 ms pass.

| Commit | Seed | Shapes | Runs | Runs over 50 ms | Longest run, ms | Slowest shape at its best, ms |
|---|--:|--:|--:|--:|--:|--:|
| `45e08cc`, with the narrower search | 100 | 137 | 139 | 2 | 69 | 49 |
| `fea35f9` | 500 | 101 | 102 | 1 | 57 | 45 |
| `fea35f9` | 501 | 65 | 65 | 0 | 42 | 42 |
| `fea35f9`, at first beside a profile | 502 | 54 | 55 | 1 | 91 | 46 |
| `2a57fbb`, without the 16th known shape | 601 | 96 | 97 | 1 | 57 | 43 |
| `91f60a9` | 701 | 43 | 44 | 1 | 76 | 48 |
| `91f60a9` | 702 | 39 | 40 | 1 | 68 | 41 |
| `aa86afa` | 801 or 802 | 45 | 45 | 0 | 47 | 47 |
| `aa86afa` | The other | 29 | 30 | 1 | 59 | 48 |

With seeds 500 and 501, 41 shapes had TLS and 28 had the longest history. Every run above 26 ms was the bystander's read
from the store. Seven unfinished searches on the way had 269 runs, of which 6 were over 50 ms, with up to 75. None of the three searches of `fea35f9` drew the shape
of the previous section, so a search that passes does not prove that no slow shape exists.

## Where the time of the long chains goes

We traced six runs of the shape that is [still over the limit](#what-is-left), with `perf`'s records of context switches. The build was a release build without
link-time optimisation, at a niceness of -20, on a machine of 32 cores with a load average of about 160. The longest request of each run was the bystander's read from the store.

- **No step on a read thread fails to yield.** Between two looks at its sockets, a read thread used at most 6.5 ms of CPU, and an HTTP thread 2.5 ms.
- **A background thread that was ready to run stayed off the cores for up to 39 ms.** Meanwhile the cores ran the threads for ingest, the disk and memory, and the
  reclaimer, which all have a higher priority. Other programs had a part of that time. A read from the store needs several turns of the background threads.
- The delays came while the chains were appended, cut and flushed, as well as during the cold read.

We then counted the waits in which the server's own threads had a background thread's core for over 10 ms, in five runs of each variant, at a load average of about 300.

| Background threads | Waits over 10 ms | Longest, ms |
|---|--:|--:|
| As they are | 153 | 32 |
| With turns of 500 µs | 103 | 39 |
| At the read threads' priority | 151 | 33 |
| With turns of 200 µs, and the reclaimer at the read threads' priority | 103 | 37 |

None removed the long waits, so we changed nothing.

We then tried one more thread, at the read threads' priority, that sends all requests which readers wait for. It needs a pool of connections of its own, since a connection's task stays on the threads that opened it.
The two variants ran in turns from one optimised debug build, at a niceness of -10 and a load average of 60 to 150. For each slow request, `schedstat` showed which thread had waited longest for a core meanwhile.

| Readers' requests run on | Runs | Over 50 ms | Median and longest run, ms | Reads of the store over 15 ms | Of those, a background thread had waited longest | Over 25 ms |
|---|--:|--:|--:|--:|--:|--:|
| The background threads | 34 | 5 | 35, 202 | 206 | 169 | 55 |
| A thread of their own | 33 | 0 | 24, 44 | 155 | 54 | 19 |

So that is the likely cure for reads, and yet it was not kept. It moves all downloads for readers, which can fill the link, to the read threads' priority, and we have not measured what that does to a large server or to its recovery from overloads.
The second pool can double the idle connections to the store, which the budgets for memory and descriptors do not allow for. And requests for a tenant's state stay on the background threads, where one took 73 ms in the first variant.
`known-issues/long_chains_delay.py` repeats the shape, and is expected to fail. It has passed once, with a longest delay of 50 ms in 28 runs,
which is at the limit and shows no cure.

## Under faults

In one seed of twenty, a tenant of the simulation sends entries of 1,000 to 5,000 changes. Two tenants of the history
check send entries of up to 6,000. We planted a bug that applies the runs of a long chain in the wrong order. The
simulation caught it at seed 2, and the history check recorded wrong bytes within 4 s. Without the bug, 3,393 fresh
seeds passed, of which 153 had such entries.

## What is left

- **One shape is at the limit.** It reads 256 pages from the store, each with 111 records of 8 KB that do not compress,
  in layers of 5.4 MB. In 29 runs of `2a57fbb`, the bystander's longest request took 14 to 57 ms, and three of its reads from
  the store were over 50 ms. On `6394a6c`, 4 of 44 runs were over, with up to 79 ms, so **the goal is not met for this shape.** The background threads were mostly receiving the attacker's downloads. Limiting a tenant's
  downloads of large extents might help, but would slow the warming of a cold tenant, so we have not tried it.
- **Single slow runs that did not repeat are unexplained.** One request for the state took 91 ms during an append to
  five million pages, and 12 further runs of that shape on `2a57fbb` took at most 26 ms. One read from memory took 57 ms
  while the attacker flushed small layers, although no thread of the server used more than 10 ms of CPU meanwhile.
- **Building a history of 32 flushes of 4,096 layers** caused both slow runs of `91f60a9`: 76 ms for a request for the
  state, and 68 ms for a read from the store. The next runs of those shapes took 36 and 26 ms. We have not profiled them.
  With long chains above such a history, `6394a6c` was over the limit in 1 of 17 runs, with 53 ms.
- The search has one attacker, which sends one large request at a time to an otherwise idle server. Its store has no
  delay. Its longest history has about 131,000 layers, and it does not fill the server's memory or its disk.
- An append of the smallest records takes about three times its size as a memtable. That is
  [admitted first](bugs/one-append-passed-the-memory-budget.md).
