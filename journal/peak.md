# Towards the peak: what bound, and the designs that lost

[docs/performance.md](../docs/performance.md) has where it stands. This is how it got so far. Memory has
[its own page](owned-memory.md).

The first and third diagnoses were made on the Intel machine below. The steps were single runs of `peak.toml` cut to 20 s of peak, without the audit, on virtual machines of
32 AMD EPYC cores whose hosts were shared. In one run the cores waited for the host for 1 s in all, and in another for
323 s. So **a step's figure shows its direction and no more.**

We noticed late that the first run on a newly started machine was always the worst, with the load tool short of
cores and the busiest tenant's log late. Memory that has never been touched is slow there. The runs that a late log
spoiled were mostly such first runs, and so was the untied run below.

## The bottleneck, as it moved

| What bound | How we knew | Change | Then |
|---|---|---|---|
| A late log woke all its readers at every append | 14,000 reads a second waited for log, and waking them was a sixth of ingest | An append wakes only those that it lets in | Four fifths of the peak held |
| The busiest tenant's log | It fell seconds behind with cores idle | Appends of up to 4 MB, a lock for each part of a large open layer, and readers at a lower priority than log | Its lag still came and went |
| Threads that stopped each other | In 2 s, readers were stopped for over 0.5 ms 260 times, and ingest 127 times, some of them inside a lock | Each reader is tied to a core, and log has the rest | **p99 9 ms** for 20 s of peak, where the same build untied collapsed (on a busier host) |
| The busiest reader | 32 connections on 12 threads give some a half more | The client takes the first connection with a short queue, and there were 16 readers | `ceiling.toml` from 2.4 to 32 ms down to 1.3 ms, and 0.49 ms once tied |
| The disk | 45,000 to 60,000 reads a second beside 300 MB/s of writes, at over 1 ms each | Compaction waits, and then goes slowly, while readers need the disk | It still bound |
| Bursts of writes, and discards | `fio` did the same work with a p99 of 0.35 ms | [Small pieces, and files that are written over](sharing-the-disk.md) | The whole peak held, at 2.3 to 4.6 ms |
| Compaction's one core a tenant | Log was seconds late with memory to spare | [Images from kept pages](images-from-memory.md) | `sustained.toml` and `alone.toml` pass |
| The lock of an open layer | Readers waited 4.9 s for it in 30 s | [No lock](lock-free-log.md) | **0.73 ms** on the Intel machine |
| The cores, on the AMD machine | 14 to 15 of 16 are in use, and flushes fall behind | [Memory is asked for ahead](waiting-for-memory.md) | It still collapsed there |
| The disk, on that machine | Reads of it took 0.6 ms and more once flushes wrote 280 MB/s | [Files that nobody reads are not written](files-nobody-reads.md) | The peak held there, at 1.5 to 2 ms |
| Background work on readers' cores | With a connection a tenant, readers waited 1 s a second for a core | [It keeps off them](readers-and-the-background.md) | From 3.9 ms to about 1 |

## What a read costs

At the peak, in the run with a p99 of 9 ms, in cores of 16:

| | Cores | For each |
|---|---|---|
| Readers, in the program | 4.4 | 15 µs a read |
| Readers, in the kernel | 3.5 | 17 µs a request |
| Ingest | 2.0 | 1 µs a record |
| Flushes, retiring, uploads and compaction | 3.0 | |

One read in ten misses, and a miss takes 1.1 to 1.5 transfers. In `ceiling.toml`, with batches of eight and no
misses, a read costs 9.7 µs in all, where bare loopback gives at most 1,849,000 answers a second, or 8.7 µs of 16 cores.

## Designs side by side

Commit `719520a` has a switch for each, named by `TIDEWELL_TRY`, and the next commit removes them. The workload is
`designs.toml`, on an Intel machine whose other half was busy, before threads were tied to cores. Each figure is
for its 15 s of peak. There are two runs of the first three rows and one of the others, so differences of a tenth
are noise. No read failed and none was wrong.

| Design | p99, ms | Cores | Disk reads a second | Read, MB | Uploaded, MB |
|---|---|---|---|---|---|
| **As it is** | 1.14, 0.84 | 3.6, 3.4 | 12,600, 12,500 | 1,183, 1,161 | 812, 758 |
| `stealing`: one work-stealing runtime, and a pool for the disk | 3.17, 2.88 | 4.4, 4.8 | 12,100, 11,900 | 1,154, 1,160 | 795, 910 |
| `blocks`: no kept pages, only blocks | 1.39, 1.42 | 4.6, 4.6 | 18,100, 17,700 | 1,595, 1,568 | 829, 751 |
| `uncut`: images by compaction alone | 1.01 | 3.7 | 12,200 | 1,133 | 707 |
| `large-blocks`: 33 KB | 1.13 | 3.7 | 16,300 | 4,701 | 785 |
| `small-blocks`: 2 KB | 0.98 | 4.0 | 12,400 | 1,130 | 791 |
| `plain`: files not compressed | 1.27 | 3.8 | 13,700 | 2,275 | 1,408 |
| `lz4`: LZ4 alone in memory | 1.13 | 4.3 | 13,000 | 1,229 | 786 |
| `own-hits`: eviction ignores the family | 1.01 | 3.6 | 15,600 | 1,429 | 756 |
| `rotation`: connections strictly in turn | 0.96 | 4.4 | 12,200 | 1,172 | 804 |

- **A thread a core** and **kept pages** win clearly.
- **Cutting chains** buys nothing on this log, where 2% of records are images, and costs about a tenth more
  bytes. It stays for logs without images, where reads [otherwise fail](bounded-chains.md).
- **Blocks of 2 KB** are as good as 8, and make tables longer. Large ones and plain ones cost the disk dearly.
- At this load the disk has room, so the p99 hardly shows extra reads. At the peak they decide it.

## Tried in passing, and not committed

- **Spinning for 100 µs before sleeping** took the ramp's median from 0.12 to 0.08 ms and its cores from 5.2 to 7.4, and did nothing
  for the peak.
- **Background threads at idle priority** starved the flushes, though nearly four cores were idle.
- **Confining background threads** to the six cores that ten readers left collapsed after 11 s.
- **A target of 1,000 MB for open layers** gave a larger cache and more layers, and the disk gave out all the same.

## Wrong guesses

- That the disk was what collapsed first. It was the late log, and for three rounds we looked elsewhere.
- That more readers are better. Wake-ups are dear, so at half the peak twelve readers took a fifth more
  than eight. Now the client keeps most of them asleep.
- That tying threads to cores had lost. The first three trials confined the background too, and shared
  connections out by rote.

## When the cores are nearly full

On the AMD machines a request costs twice as much in the kernel: readers spend 3.1 to 4.2 cores there, and 1.5 to 2.2 on the Intel one. Flushes then write 190 to 260 MB/s
where 310 are needed. The log takes the cache's memory, misses take more of the cores, and it collapses. One run each, of the first two phases, in this order:

| Variant | Reads failed, millions | Log's memory after 16 s of peak | The cores' wait for the host |
|---|---|---|---|
| `540830d`: connections move between threads, and background work yields its core | 1.9 | 2.8 GB | 2 s |
| No yielding, and writes at a reader's priority | 3.0 | 2.9 | 9 s |
| And connections stay put | 2.2 | 2.8 | 29 s |
| **And the background at niceness 6, not 10** | **0.05** | 1.9 | 12 s |
| Connections stay put, and the client fills each to 14 pages, not 6 | 0.7 | 1.9 | 5 s |
| As the second, with writes of 128 KB | 1.5 | 2.2 | 1 s |
| As the second | 3.3 | 2.8 | 38 s |

We kept the fourth. It was no cure: [three whole runs](../docs/performance.md) then collapsed there too. Fuller connections save 0.6 cores, but with 9 pages the Intel machine's p99 was 1.2 ms.

**Yielding the core** every few hundred microseconds took the p99 beside a tenant that writes all it can from 3.1 to 1.5 ms, since the kernel otherwise lets background
work finish its tick. It also starves flushes, so it stops while the disk is busy or log piles up.

## One connection for each tenant

The busiest tenant's connection carries 54,000 reads a second, which is most of a core, and the others' requests no longer share system calls. One run each, on
the Intel machine, in order:

| Design | Result |
|---|---|
| Connections are dealt out by count | Collapsed within 4 s |
| They leave a busy thread (`bafacce`) | 2.5 to 5 ms for 12 s, and then 1.5 million reads failed |
| And the idlest thread builds every second read of a connection that is too much for one | 2 to 9 ms for 16 s; 1.2 million failed |
| And all threads take turns at those, in place of the idlest | 1.1 to 2.5 ms for 16 s; 160,000 failed |
| Two later variants | 450,000 and 2.7 million failed |
| `a3e1fb2`, with the background at niceness 6 | 3.6 ms, and none failed |

None passes. Moving connections also cost clients with pools a core, by keeping more threads awake, so it now happens only on a thread with 16 or more. That gate is crude:
it also ended the sharing of a large connection once the small ones had left it. [A later page](readers-and-the-background.md) goes on from here.

## A surge

At `3c8623f` on the Intel machine, we doubled the reads for 6 s in the midst of the peak, once. All 600,000 a second were answered, at a p99 of 14 ms, with 66,000 reads of the disk a second.
Two seconds later the p99 was 1.3 ms.

## What should come next

1. **Fewer misses.** One read in nine needs the disk, so the p99 is the slowest tenth of those. The allocator holds 700 MB that nothing uses, and tables take 24 bytes a run. A gigabyte is worth 7,000 misses a second.
2. **A way back from a collapse.** Log that is late, or reads that are, miss the kept pages, and the cache has given way to the log. It does not recover while the load lasts.
3. **No discards at all,** from a cache in a few large files. Once the disk is full, they stop it for about a tenth of the time.
4. **Shrinking the cache without its locks.** A background thread that is stopped while it sheds a shard has held readers up for 20 ms.
