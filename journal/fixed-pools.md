# The cores are divided once

## The problem

At `4db144c2` background threads could run on any core. The kernel let them delay a read thread until its next tick, so four
mechanisms kept them off again. A busy read thread's core was *reserved*. A measure of the run queues gave those reservations up in a
shortage. Read threads without one slept on a duty cycle. A small server moved its submitter by a rule of its own.

Together they had 485 lines, and changed the threads' affinities every 100 ms. They are in `18301929`, under `server/src/runtime/`.

## The decision

Read threads have a little over half of the cores, and nothing of the log runs there. Ingest and upkeep share the rest, by priority.
A healthy soak had ended up with that division anyway. What goes is the switching between states, which came just when the server was late.

`SCHED_IDLE` would let upkeep use the read threads' idle time and never delay them. It was not built: a flooded read thread would
then starve a flush that holds memory and locks.

## Results

These are single runs on a calm AMD EPYC host. The soak was cut to 90 s and had its cache in memory, so that the disk played no part.

| | Reservations | Fixed pools |
|---|--:|--:|
| The soak: p99; its worst second's, ms | 2.8; 231 | 0.45; 1.5 |
| The soak: cores | 12.4 | 11.6 |
| `four-cores`: most reads a second; p99 afterwards, ms | 162,000; 3.0 | 160,000; 3.3 |
| `flood-neighbour`: the calm tenants' p99 in its three phases, ms | 3.1, 5.0, 4.8 | 0.9, 2.0, 3.0 |
| `neighbour`: reads that the noisy tenant got | 8.5 million | 6.4 million |

Both designs miss the bounds of `four-cores` and `flood-neighbour`.

The log has since been given [eight of 16 cores](packing-appends.md#rows-need-more-of-the-cores), and the pools now [help each other](sharing-the-cores.md).

## What it costs

- A flood of reads gets a quarter to a third less of a server with four cores.
- A server that only ingests leaves half of its cores idle.
- The log has three of seven cores. There, with 200 MB/s of rows, the p99 of its lag rose from 170 and 517 ms to 627 and 2,029 ms.
  [Other changes](cost-of-wal.md) were in that build too, so the pools are only the likely cause. On 14 cores it was 13 ms.

## A backlog on the pool of threads

Without `io_uring`, and in the simulation, a read of the disk waits for a thread of a pool. That queue was served in order of arrival.
After a spell of a slow disk, every miss then waited for longer than its client did, and the disk worked for 12 s on reads that had been
given up. One of the simulation's fixed seeds showed it once the page table had changed its timing.

Those reads now wait in the same kind of queue as a connection's, where tenants take turns and a backlog is served newest first.

| A backlog begins after | Slow-disk seeds that fail | How |
|---|--:|---|
| Never | 1 of 48, and the fixed seed | Reads are still late when the server should have recovered. |
| 0.5 s, or 1 s | 1 of 48, and the fixed seed | Reads from before the fault starve beneath newer ones. |
| **2 s** | 0 of 72 | |

The threshold was chosen on these seeds, half of whose clients give up after 2 s. It was no cure, and the server now [refuses what the disk cannot serve in time](refusing-misses.md).
