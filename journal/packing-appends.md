# Packing appends onto few threads

## The problem

The soak's ingest took 2.5 cores on AMD EPYC, against a floor of 0.65, and both workloads of rows fell seconds behind.
The goal was 1.3 cores. **It was reached on an Emerald Rapids VM with few reads, and missed by far on AMD EPYC.**

A profile on the former had 1.76 cores: about 0.68 in the page table, 0.33 in the kernel, 0.18 in parsing and digests, and 0.25
in the handling of each append. On the latter, 0.46 of 3.0 went to waking and switching threads. Six threads of a work-stealing
runtime shared the log's connections, so they woke each other at nearly every arrival.

## The design

- **A connection that appends moves to a thread of its own kind,** as one that reads does, and the same
  [balancer](elastic-read-threads.md) packs those. Its round is 1 ms, and it fills a thread to three quarters.
  Large appends and requests that wait still go to the work-stealing threads.
- **Each such thread lends one buffer of 512 KiB** to its connections. Several appends arrive in one system call, and a large frame
  there needs no lease and no allocation. While anything points into that buffer, the others receive as before, so its memory is fixed.
- **Records are inserted in groups of 16,** whose buckets are locked once. Each record used to take its lock three times.

## What each change gained

These are single runs on Emerald Rapids without LTO. The first four rows are from one pair of profiles, of 500 MB/s of the soak's
WAL beside 20,000 reads a second, with under 0.01 cores withheld. They compare the functions that each change concerns, in
thousandths of a core. The table's benchmark is `pages/examples/soak.rs`, whose runs side by side differ by up to 10%.

| Change | Before | After |
|---|--:|--:|
| **Ingest, with the next three changes: its cores; the p99 of the WAL's lag, ms** | **1.69; 12.2** | **1.27; 12.0** |
| Packed threads and their buffer (`b4df9904`): the kernel; copies | 326; 73 | 211; 48 |
| Groups, then of 32 records (`e226e679`): prefetching and inserting | 415 | 312 |
| The tenants of a turn's appends are prefetched together (`d771a017`). | Not isolated | |
| Groups in the table's benchmark, ns a record | 439, 351 | 404, 321 |
| Four times the buckets (`107df189`), likewise. A fifth of the soak's leaves had shared one. | 313 to 342 | 282 to 326 |
| A large append is divided only among its share of the threads (`9a8897d5`): its second scan's part of ingest, in an overload of small records | 18% | 10% |
| Only connections under 1% of a thread stay spread out (`a9921c39`). Lighter ones than 10% had kept two more threads waking. | Not timed | |
| A batch has up to 2,048 records (`d771a017`). An append of 128 KiB of small records was parsed three times. | Not timed | |

**On AMD EPYC the whole soak gained next to nothing.** Its ingest took 2.46 cores in 90 s without these changes, and 2.37 in 60 s
with the first three. The runs were not a pair, the host withheld 0.12 and 0.24 cores, and the second had eight cores for the log.
A profile there, with 4 cores withheld, had 0.73 of its 2.6 cores in the insertion itself. We guess that lines which read threads
have touched are far dearer there, which the runs with few reads could not show.

## What it costs

A thread that loses its core within a group keeps up to 16 buckets locked, and a read that needs one stops its whole thread.
That is why a group has 16 records and not 32, which costs 3 to 9% of an insertion in the table's benchmark. The effect on the p99
of the whole soak has not been isolated.

## Rows need more of the cores

We had guessed that the log's memory was too small for rows. It only showed the shortage: the log's cores were full, ingest came
first, and flushes shared the rest with image jobs. At 425 MB/s they fell from 310 to 150 MB/s, and frozen memtables filled the memory
within 10 s. LZ4 was a quarter of ingest, and the handling of small appends a sixth.

So the log now has eight of 16 cores, and the reads seven. These are single runs on AMD EPYC, with `real-steady` cut to 50 s.
Both later builds also had changes to compaction.

| | Withheld | Failed reads | The WAL's lag at the p99, ms | p99, ms |
|---|--:|--:|--:|--:|
| `records` at `0c3e2f98` | 0.08 | 0 | 4,780 | 4,703 |
| With packed appends and seven cores | 0.80 | 855,000 | Failed | Failed |
| With eight | 0.05 | 0 | 34 | 2.2 |
| `real-steady` with seven | 2.55 | 7,200,000 | Failed, at 377 MB/s | Failed |
| With eight | 2.49 | 5,300,000 | 23,500, at 440 MB/s | Failed |

The hosts differ too much to credit the eighth core alone. But ingest and the background took 6.8 cores at the end of the run
that held, beside the threads for the disk and for memory. The soak's p99 in calm seconds was 0.87 ms with seven read threads, and
0.80 in another run with eight. A flood of reads gets an eighth less, which was not measured.

## What did not help

| Variant | Result |
|---|---|
| Streaming stores for a new base (`streaming-stores.patch`) | 301, 315 and 279 ns a record, against 294, 313 and 288 |
| Groups of 64, looking twice as far ahead, or prefetching into the second-level cache | Within the noise |
| The digest by `twox-hash`, which uses AVX2 | 76 ns an entry in place of 102, or 0.02 cores in the soak. That is not worth a second library. |

## Not built

- **Sending long tails without building the page.** A packed page may not be longer than a page, so this needs a new flag in the
  protocol. It would spare the read threads, which were not what limited rows.
- **Another codec.** None was compared here. [Three encoders of LZ4](cheaper-appends-and-flushes.md#what-did-not-help) have lost already.
