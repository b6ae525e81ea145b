# Read threads do not rest between rounds

## The problem

The soak's read threads take 4.6 to 4.9 cores on AMD EPYC, against a floor of 1.7. This is one profile of half of the soak on
Emerald Rapids at `0c3e2f98`, with 19,000 misses a second and 1.4 cores withheld.

| Work | Cores |
|---|--:|
| In the kernel: sending; receiving; `epoll` and the rest | 0.42; 0.14; 0.15 |
| Prefetching; copying; checksums | 0.17; 0.13; 0.08 |
| The engine, the cache and the layers, which is mostly misses | 0.34 |
| Connections and the protocol; Tokio; clocks | 0.15; 0.11; 0.07 |
| The rest | 0.19 |

No function has more than 7%. We estimated that half of the time is paid for each turn of a connection, and not for each request.
[Packing](packing-connections.md) makes turns fuller only in steps, and between those a thread fills its spare time with small rounds.

## What was tried

A thread whose demand is over a half sleeps until 100 µs after its last round began, as a network card moderates its interrupts.
That is commit `283eac41`. These are single runs of the soak on AMD EPYC, cut to 75 s, on one seed.

| | Withheld | Read threads, cores | All cores | Median, ms | The calm seconds' p99, ms |
|---|--:|--:|--:|--:|--:|
| Without rests | 0.26 | 4.87 | 9.89 | 0.14 | 1.04 |
| With them | 0.33 | 4.72 | 9.68 | 0.20 | 0.88 |
| With them, again | 1.48 | 5.52 | 11.3 | 0.24 | 23 |

**It lost.** The gain is less than runs differ by, and the median read is 40% slower. A first trial at half of the load had
suggested a fifth, from 2.06 to 1.62 cores, but the host withheld 1.2 cores from the former and none from the latter. A second
trial, in which it withheld 3.4 from both, showed no difference. Nor did rounds of 300 and 600 µs in the balancer show a gain
that the host's noise could not explain.

A later trial took the host's noise out. It ran the same commit at five eighths of the soak on Zen 5, and switched the length of a round every 3 s. Threads
rested from a demand of a quarter on. Each row is the median of 12 seconds, with about 0.1 cores withheld.

| A round of reads; of appends, µs | Read threads, cores | Ingest | Median, ms | p99 |
|---|--:|--:|--:|--:|
| No rests | 2.25 | 1.11 | 0.13 | 0.81 |
| None; 1,500 | 2.31 | 1.10 | 0.13 | 1.13 |
| 150; 1,500 | 2.47 | 1.11 | 0.25 | 1.51 |
| 300; 1,500 | 2.25 | 1.02 | 0.37 | 1.43 |

So our estimate of what turns cost was wrong, or sleeping costs as much as it saves.

Of the two costs, misses now look the larger. Within one run at half of the load, the read threads took 1.44 cores beside 13,000
misses a second, and 2.03 beside 27,000. That is about 40 µs for each, of which some 20 are in the program.

## Checking and copying a base

This microbenchmark fetches three cold bases of 4 KiB at a time from 3 GB of huge pages, and prefetches each whole. The figures
are nanoseconds for each, from single runs on busy machines. The server checks a base, copies it, and then checksums its frame.

| | AMD EPYC | Emerald Rapids |
|---|--:|--:|
| Check, copy, checksum the frame | 1,290 | 790 |
| Copy first | 1,090 | 750 |
| Copy, and one checksum that serves both purposes | 830 | 680 |
| Only copy | 600 | 480 |

So one pass would save about 0.14 cores on EPYC, and needs a fast way to combine two checksums. It has not been built. Hints
to the second cache, and hints for only the first lines, gained nothing.
