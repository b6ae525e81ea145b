# A serving path that does not collapse

## The problem

At `ccf4777` the server was fast only while nothing was late. A pause of two seconds at 70% of the peak (`stall.toml`)
made it fail reads for as long as the load lasted: 1.3 and 1.4 million in two runs, with 9.7 and 9.0 GB of memory in use
against a budget of 8. `peak.toml` collapsed in three runs of five on AMD machines. This is a *metastable failure*
(Bronson et al., HotOS 2021): falling behind made the work dearer, so the server stayed behind after the cause had gone.

Seven feedback loops sustained it. Each had been met with another heuristic, and the three serving crates had 243 numeric
constants. This page is the design that replaces those heuristics. It was written before the code. The sections
from "What was deleted" on tell what came of it, and **the goal is only partly met**.

## The resources, and how each is shared

| Resource | Who uses it | How it is divided |
|---|---|---|
| Cores | Read threads, ingest, background work | Each read thread has a core, and the log has the other three eighths. Background work runs anywhere, and the kernel divides a contended core by fixed weights. Nothing is moved at run time. |
| One read thread | Connections, and their tenants | Connections take bounded turns. Within a connection, tenants take turns, and a tenant's backlog is served newest first. |
| The background threads | Flushes, uploads, compaction | A flush waits for nothing but a thread. Compaction rests for a multiple of the time that it has worked. |
| The disk | Reads, writes of flushed layers, compaction | Reads take turns by tenant. Writes go in small pieces behind the flush, and are skipped when they fall too far behind. |
| The link to the store | Commits, small reads, uploads, downloads, background | Unchanged: a lane for each, with a share for each tenant (`remote/src/store/link.rs`). |
| Memory for requests | Queued reads, reads that wait for bytes, appends | A budget for each. A holder may take as much as is still free. |
| Memory for log, and undurable log | Tenants | A tenant may hold `free² / limit`. |
| Memory for compaction | Tenants' jobs | One queue, ordered by debt and age. |
| The rest of memory | The cache | It has what the log has not needed lately. |

## Why the loops cannot form

1. **A late read cost more than a timely one,** because the page cache moved on 300 ms after each flush. Now each tenant
   keeps a low-water mark of the positions that are being read, and the cache never passes it. A late read therefore
   finds the same cached page and the same memtables as a timely one. If the memory for that runs out, the backlog is
   still served newest first, so late reads cannot make new ones late.
2. **A backlog of log evicted the cache,** the extra misses slowed the flushes, and the backlog grew. The cache still
   lends memory to the log, up to a limit. But a flush no longer waits for the disk, so misses do not slow it, and the
   loop is open.
3. **Durability waited for the local disk.** A flushed layer is now uploaded from memory. Its write to the disk cache runs
   beside the upload, and is skipped if too many writes are outstanding.
4. **Refused reads came back.** The server now queues a read for about 200 bytes, where it used to refuse it, and the client
   has a [retry budget](retry-budget.md).
5. **Memory was watched and not reserved.** Every waiting request is charged before it waits. A read that waits for log
   has no page buffer, and a connection builds no more answers than its socket takes.
6. **Background work had no priorities.** Compactions now wait in one queue, in which debt counts as age. A running job
   inherits the debt of the first that waits.
7. **Back-pressure was shared.** A tenant's allowance shrinks as a budget fills, so the largest holders stop first and
   early. Appends are delayed gradually before they are held.

## What was deleted

| Mechanism | What does its job now |
|---|---|
| The load shedder, which refused a share of each large tenant's reads | The fair queue of each connection, and the budgets for waiting requests |
| The scheduler for reads that could go on after a wait, and its stealing between threads | Bounded turns of connections, and the balancer that was already there |
| The list of "modest" tenants that could pass a budget | The rule that a holder may take what is still free |
| Keeping background work off most read threads' cores, and lifting that when flushes were behind | Fixed weights |
| Hurrying disk writes when flushes were behind | Nothing: a flush does not wait for the disk |
| Two pacers of compaction, and the turns for snapshots | One queue and one duty cycle, both driven by debt |
| The queue of appends that waited for room | Each tenant's allowance |
| Keeping a flushed memtable for a fixed 300 ms | The read watermark |
| Calling the disk busy at 20,000 reads a second | The mean length of its queue, by Little's law |

These were removed together, as part of the design. **They were not switched off one at a time,** so we cannot say what
each was worth. Only the confinement of background work was compared directly, as the next section tells.

**The count of numeric constants did not fall to the aim of 100.** The serving crates had 243 at `ccf4777`, 267 after
the fixes for wrong answers and slow inputs, and 259 after this redesign. The count includes format sizes and constants
in tests. The cache's admission, eviction, prefetch and heat maps were not touched.

## Designs that lost

**Confining background work to the log's cores** (last in `8d5566b`, removed in `dcd28da`). We expected reads to have a
better p99 if nothing else ran on their cores. That holds while the log's cores suffice. When they do not, flushes fall
behind although other cores are idle, the log is late, and every read waits for it. One run each of `peak.toml`, with
the server cut to 11 cores:

| | Confined | Any core, at a lower weight |
|---|--:|--:|
| p99 of reads, ms | 548 | 8.0 |
| p99 of the log's lag, ms | 677 | 32 |

**Holding appends while the process is near its memory budget** (`464ca52`, removed in `7b17dda`). After the pause of
`stall.toml`, four runs without it failed no read and peaked at 8,407 to 9,342 MB. One run with it failed 22,928 reads
and still peaked at 8,306 MB. Held log makes reads wait, so the gate traded failed reads for memory and kept neither
bound. Memory has to be taken from the cache *before* the log uses it, which is not built.

## Wrong guesses

- **The order of the client's backlog.** Oldest first made every read late, which is the classic collapse of a FIFO
  queue. Newest first let the read watermark move on, so the backlog then missed the cache. The client now sends the
  newest first, and gives one turn in seven to the oldest.
- **More memory for log is safer.** With a limit of 4 GB, a backlog evicted the cache, and the misses prolonged the
  backlog. So loop 2 is not as open as the design says: misses no longer slow the flushes' writes, but they take the
  processor. The log now has at most three fifths of the limit on undurable log.
- **A tenant that is held should be flushed.** Thousands of modest tenants were then flushed at once, into tiny layers.
- **A snapshot can be refused when the server is behind.** The compaction then scanned layers instead, which costs far
  more. Without readahead, such a scan of layers in the store also left the busiest tenant throttled for good.
- **The budgets account for the memory.** The allocator's delay of 4 s before it returned memory, and 500 MB of buffers
  for downloads that warmed a saturated disk, made bursts of 1.7 GB. Both are bounded now.

## Results

[docs/performance.md](measurements-before-tails.md#overload-and-recovery) has the runs of `dcd28da`. Taking turns with
`ccf4777`, it failed 109,000 to 176,000 reads in `stall.toml` against 1.1 to 2.2 million, and it recovered where the old
code did not. It was no faster in `peak.toml`, and three older workloads each missed one run of three. The runs below were
made on the way, at different commits and once each. No answer was wrong in any of them.

| Machine | Load | Reads failed | Recovery | Memory, MB (8,000) |
|---|---|--:|---|--:|
| Fast, 16 cores | `stall.toml`, four runs | 0 | 2 to 6 s, then a p99 of 0.49 to 0.82 ms | 9,212, 9,342, 8,468, 8,407 |
| Fast, 9 cores | `stall.toml` | 94,928 | 14 s | |
| Fast, 8 cores | `stall.toml` | 263,000 to 1.1 million | Never | |
| Slow, 16 cores | `stall.toml`, three successive versions | 1.79 million, 650,000, 199,567 | The last took about 16 s | 9,788 in the first, 8,495 in the last |
| Slow, 16 cores | `surge.toml`, background confined | 650,000 after the surge | The busiest tenant stayed late | 7,855 |

The slow machine takes about 1.9 times the processor time for the same work.

## What is left

[queues-under-overload.md](queues-under-overload.md), [charging-memory.md](charging-memory.md) and
[one-disk-read.md](one-disk-read.md) continue this page. With that work the serving crates have 269 numeric constants, so the
count has risen, and the old heuristics have still not been switched off one at a time.

- **Recovery still needs spare cores.** A read that misses the page cache costs 45 to 75 µs. A backlog of log shrinks
  the cache, so a server with little room has more misses just when it is behind.
- **Putting compaction off is an eighth loop.** At the peak the disk always counts as busy, so deltas pile up, misses need more
  reads, and the disk gets busier. That ends `soak.toml` after two minutes. Compaction should be paced by what it would save reads.
- The simulation's processor has no limit and it has no `io_uring`, so only benchmarks and `tidewell/tests/scale/queues.rs`
  overload the read threads and the queues for the disk.
