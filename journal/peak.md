# Towards the peak: what bound, and the designs that lost

[docs/performance.md](../docs/performance.md) has where it stands. **The whole peak is not held.** This is how it got so far. Memory has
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
| The disk | 45,000 to 60,000 reads a second beside 300 MB/s of writes, at over 1 ms each | Compaction waits, and then goes slowly, while readers need the disk | It still binds |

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

## What should come next

`sustained.toml` and `alone.toml` have no shortage of memory, and both ended with log that was seconds late. We have not looked
into why. The first suspect is compaction, which is paced at 480 MB/s, runs on one core for each tenant, and holds ingest back at 48 deltas.

1. **Images from kept pages.** Compaction reads 130 to 240 MB/s from the disk that is already in memory.
2. **A miss in one transfer,** by keeping the records of a page that is evicted.
3. **A way back from a collapse.** Waiting reads hold old views and memory, the cache gives way, and the misses stay too many.
4. **Sockets on the ring too.** Three system calls a request are nearly half of a reader's time.
