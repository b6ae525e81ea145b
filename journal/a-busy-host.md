# A busy host still makes the soak fail reads

## The problem

Two whole soaks of `80279253` met a host that withheld 3.0 and 3.5 cores on average, and up to 6.8. They failed 17.7 and 33.2 million of 90 million
reads. No answer was wrong. **The failures went on while only 1.6 to 2.0 cores were withheld.** The disk then made about 50,000 reads a second at 2 to
2.5 ms each, where a healthy soak needs 32,000 to 37,000. **This is not fixed.**

## Repeating it

The *model* is five eighths of the soak's tenants, rates, memory and disk, on 12 cores, with `disk_iops = 31000`. From second 20 to 45, a thread spins on each
core, and the disk is limited to 14,000 reads a second. The table is of one run, with under a core withheld.

| Five seconds from | 10 | 40 | 50 | 70 | 85 |
|---|--:|--:|--:|--:|--:|
| Memory of the log, MB | 577 | 2,259 | 1,343 | 833 | 797 |
| Of tails | 503 | 917 | 1,448 | 1,235 | 1,034 |
| Of the heap and the rest of the process | 400 | 674 | 905 | 872 | 793 |
| Left for bases | 3,200 | 770 | 830 | 1,630 | 2,020 |
| Disk reads a second | 14,800 | 14,400 | 30,900 | 29,800 | 30,700 |
| Written by compaction, MB/s | 28 | 0 | 56 | 113 | 143 |
| Failed reads a second, in the first of them | 0 | 111,000 | 54,000 | 18,000 | 6,500 |

The fault leaves a backlog of WAL and no images. Both take memory from the bases, so misses rise above what the disk can serve. The image jobs that would
free that memory read the same disk, and write little more than a healthy server needs. Reads fail for 45 s after the fault. We did not find what limits those jobs.

## Sending misses to the object store lost

`0eae8c5d` fetched a miss from the store if the disk's queue was over 50 ms long, with up to half of the store's connections.

| The model | Failed reads | Failed a second at its end | GETs a second after the fault | Compaction then, MB/s |
|---|--:|--:|--:|--:|
| Without it | 4.3 million | 0 | 500 to 2,100 | 0 to 143 |
| With it | 8.2 million | 109,000 | 9,500 to 13,300 | 0 to 1 |

The requests ran on the log's cores, which flushes needed to catch up. So the log kept its 2.3 GB, tails were shed, and the server never recovered. The fault also
starved flushes more in the second run, which had fewer compilers beside it, so the pair is not exact. `c7b4f0aa` removed the change. A second try should make
the requests on the read threads, or send only compaction's reads to the store.

## The first touch of memory

A guest got new memory from its host at under 0.75 GB/s, and used memory at 7 GB/s or more. Those faults do not count as withheld time. The emulator's bucket grows
by up to 500 MB/s in `/dev/shm`, so a machine's first run had a slow store.

| Run | Memory | Withheld | Failed reads |
|---|---|--:|--:|
| `real-steady` at `5ccf073b`, on one machine | New | 0.05 | 18.5 million |
| `real-steady` at `80279253`, with the same server code and another seed, on another | Touched before | 0.03 | 0 |

That is one pair, and no proof. But in two earlier sets of three soaks, the first run also took the most cores and had the worst second. The load tool now fills and
frees the memory of its store before a run (`c0ace82b`). **Earlier figures were taken without that.**

In the failed run, images were late and the bucket reached its `max_mb`. The emulator then refused the wiped server's indexes, which is why no audit could run.

## The worst second

We had suspected three changes to the server. In two runs of the model without a fault, before and after `783c41e3`, the five seconds with a p99 above 6 ms all had a
mean write latency of 1.5 to 11 ms on the disk, against a usual 0.3. So the device stalled, and a ninth of the reads waited for it. Whether the server's 2 to 8 discards a second
cause such stalls is not known. None of the three changes was switched off.
