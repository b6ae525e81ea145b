# Busy connections share a read thread

## The problem

On AMD EPYC the soak's 300,000 pages a second took 5.9 cores of read threads and 1.5 of submitters. Each of the eight busy
connections had a thread to itself. Such a thread [fills whatever time it is given](elastic-read-threads.md) with rounds of one or two
requests, and its submitter notified the device once for nearly every miss.

Packing had [lost before](tail-of-reads.md#the-variants), when a request took 30 µs even in a full round. It now takes about 13 on a Xeon.

The *quarter soak* below has a quarter of the soak's tenants and WAL, and all of its reads, of which about a tenth miss. Variants were
switched every 2 or 3 s within one run, and each row has 3 to 6 seconds. Latencies are those of the median second, with the misses.
`packing-connections.patch` has the switches, and applies to `7df73c89`.

## What a full round costs

This is one profile of three saturated threads on a Xeon, without LTO, at 33,000 misses a second.

| Stage | Cores |
|---|--:|
| Sending; receiving; `epoll` and Tokio | 0.67; 0.25; 0.10 |
| Prefetching, which is where a hit waits for its bytes | 0.35 |
| Checking and copying hits | 0.29 |
| Building the pages that may not be sent packed | 0.20 |
| The frame's checksum; decoding; the tenant and its lease | 0.07; 0.07; 0.08 |
| Misses, in the program | 0.72 |
| Submitting them | 0.46 |
| The rest | 0.45 |

## The options

| AMD EPYC | Read threads + submitters, cores | Median, ms | p99 |
|---|--:|--:|--:|
| As before | 5.58 + 1.44 | 0.13 | 0.74 |
| Whole bases are prefetched | 5.54 + 1.41 | 0.12 | 0.68 |
| And packing, but no two connections fit, since the submitter runs in their turns | 5.42 + 1.35 | 0.11 | 0.63 |
| The submitter runs once in a round, and two fit | 3.65 + 0.62 | 0.25 | 1.8 |
| The read thread submits once in a round, and so may sleep in the kernel | 4.05 + 0 | 0.22 | 2.6 |
| Threads may be packed to 112%, with a submitter; without | 3.81 + 0.57; 4.14 | 0.41; 0.32 | 33; 39 |

On the Xeon two connections fitted one thread all along, and three did not. Its submitters took 0.45 cores on the read threads' cores,
0.29 as one thread on a core of its own, and 0.76 if that spun for 50 µs before it slept.

## What was kept

1. **The balancer packs by demand** (`server/runtime/balancer.rs`). The time that a connection takes is no measure, since it grows to fill a
   thread. Its demand counts the socket's time as if there were one turn in 150 µs.
2. **A thread that is behind sheds connections within milliseconds.** The last row above is what happens without that. In the model of
   the balancer's tests, a load that triples at once waits 1.2 ms at the p99 of its first 30 ms.
3. **Eight read threads share a submitter with a core of its own,** as at `4db144c2`. [Moving it to their cores](submitting-on-the-same-core.md)
   had gained 5% on a Xeon, and cost a core on EPYC. It also took the room that a second connection needs. A small server still has it there,
   and so does a ring whenever the shared one is behind.
4. **A base is prefetched whole.** Its checksum reads four parts at once, which the processor does not take for a stream. In a
   microbenchmark of five cold pages, checking and copying one fell from 1.3 to 0.85 µs. In the server's profile, prefetching and checksums
   fell from 0.65 to 0.39 cores. Copying before checking gave 1.15 µs, prefetching to the second cache 1.1, and non-temporal hints 2.4.
5. **A tenant's name is stored inline** up to 23 bytes. That was not timed by itself, and its functions had 0.04 cores.

## Results

**The goal of 3.5 cores was missed.** These are from the quarter soak on EPYC, at only 17,000 to 21,000 misses a second. Differences of 0.2 cores mean little.

| | Read threads + submitters, cores | Median, ms | p99 |
|---|--:|--:|--:|
| As kept | 4.30 + 0.47 | 0.12 | 0.64 |
| Each ring uses its own submitter | 4.67 + 0.92 | 0.12 | 0.64 |
| A client queues 32 pages on a connection, and not 16 | 4.18 + 0.47 | 0.13 | 0.70 |
| And light connections are packed too | 4.51 + 0.46 | 0.11 | 0.73 |
| Threads are packed to 88%; to 112% | 4.10 + 0.44; 3.97 + 0.43 | 0.10; 0.14 | 0.53; 0.70 |
| A backlog limit of 0.4 ms, and not 1 | 4.48 + 0.46 | 0.11 | 0.61 |

On the Xeon it took 3.63 + 0.22 cores at 15,000 misses a second. Without packing that was 3.74 + 0.23, since the server had only six read threads.

The gain comes in steps, because a connection is large. Two share a thread only if each needs under half of it. In the whole soak on EPYC, with
38,000 misses a second and an earlier limit of 85%, none did: the read threads took 6.0 cores as before, and the submitters 0.67.

Half of the reads, on the Xeon, took the following in single runs of 6 s. The new build also had under half of the misses, from other changes.

| Read threads + submitters, cores | `7df73c89` | With packing |
|---|--:|--:|
| Packed pages | 2.31 + 0.25 | 1.62 + 0.11 |
| `--secure` | 2.61 + 0.24 | 2.16 + 0.11 |
| `--plain-pages`, on a busy host | 2.30 + 0.24 | 2.04 + 0.12 |

**The first version harmed a flood's neighbours.** Every thread was behind, so each raised its demands by guesses, and connections moved
to whichever had guessed lowest. The calm tenants' p99 in `flood-neighbour.toml` was 28 and 53 ms beside the flood of history, against 5.6 and
under 2 before. Beside the flood of hits, on a busy host, it was 14 to 58 ms in four seconds with those guesses, and 5 to 17 in four without.
A connection now moves only to a thread that has room. These runs had that, no LTO, and phases cut to 8 s. The host withheld up to 0.2 cores.

| The calm tenants' p99 in each run, ms | `7df73c89` | With packing |
|---|--:|--:|
| `flood-neighbour`: before the floods | 1.1; 1.6 | 25; 1.1 |
| Beside hits | 8.3; 10 | 7.9; 1.6 |
| Beside misses | 3.2; 4.6 | 3.4; 2.8 |
| Beside history | 5.6; 4.6 | 4.6; 3.5 |
| `neighbour`: asking | 0.47; 0.49; 0.32 | 1.4; 0.46; 0.41 |
| Writing | 0.28; 0.31; 0.25 | 0.58; 0.55; 0.25 |

The 25 ms were not explained.

## What lost, or was not built

- **Packing light connections too.** In the model, an idle server then had all of them on one thread, and a sudden load waited 11 ms. Two
  thousand connections made 850 moves a second for good. They gain least, since their turns have one read anyway.
- **A margin for packing,** with a backlog limit of 0.3 ms. The model then parted connections whose p99 wait was only 0.14 ms.
- **Submitting from the read thread, with a stand-in** that takes over its runtime when it sleeps in the kernel. The fifth row bounds the
  gain at 0.2 cores.
- **Sockets on the ring.** Entering the kernel and `epoll` take about 0.1 cores. The rest of their cost is TCP's, and that of zeroing and
  filling its pages.
- **Deriving the frame's checksum from the stored ones** would save at most 0.04 cores, and **one buffer for a turn's answers** about as much.
- **Keeping a page that was built for the horizon's sake** would hold a second base in memory, and a miss costs ten times what building does.

Fat LTO and a profile-guided build have still not been timed.
