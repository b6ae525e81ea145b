# Sharing the cores

## The problem

The cores were [divided once](fixed-pools.md), and no thread left its pool. That failed in two ways on 16 AMD EPYC cores.

- With half of the cores taken by spinning threads, the server answered 20% of its reads and used 6 cores. All seven read
  threads were tied to busy cores, and got a ninth of each.
- On pages of rows the log's cores were full. Images fell behind, and a backlog had nothing to drain with, while read threads slept.

All figures below are from an Ice Lake guest with Linux 6.18, whose other cores were compiling. The host withheld at most 0.01 cores.
A script changed the threads' affinities, priorities and classes within **one run** of each workload, in a fixed rotation. Each figure is the
median of a variant's seconds. *Wait* is the time in run queues, in seconds a second.

## Who may run where

The *soak* here has 0.55 of the soak's tenants and rates. *Rows* has 0.55 of the tenants and WAL of `real-steady`, and 0.39 of its reads. Both ran on
12 cores, for 8 to 10 seconds of each variant, in stretches of 2 s. In this table, yields were made at most every 50 µs, whenever upkeep read the clock.

| Variant | Soak: p99, ms | Read threads' wait | Rows: p99, ms | Read threads' wait | Upkeep: cores; wait |
|---|--:|--:|--:|--:|--:|
| The fixed division | 0.64 | 0.02 | 2.5 | 0.03 to 0.06 | 1.6; 2.5 |
| Read threads float on all cores | 1.10 | 0.16 | | | |
| On their own core and the log's | 0.94 | 0.14 | | | |
| They and upkeep float, and upkeep yields on the read cores | 0.90 | 0.10 | | | |
| Only upkeep floats | 0.73 | 0.07 | 8.8 | 0.13 | 2.3; 0.6 |
| Only upkeep floats, in `SCHED_IDLE` | 0.63 | 0.04 | 2.3 | 0.05 | 1.9; 0.9 |
| Only upkeep floats, and it yields on the read cores. Read threads keep a niceness of 3. | | | 1.6 | 0.10 | 2.7; 0.7 |
| **The same, with a niceness of 0** | 0.66 | 0.03 | 1.07 | 0.04 | 1.7; 0.6 |

Read threads had a niceness of 0 in the other rows too, except in the fixed division and beside `SCHED_IDLE`. Upkeep's cores depend on the backlog that the
variant before it had left. Its wait is the better measure.

- **Floating read threads lost** (`1bf7f9f9`). This guest's kernel wakes a thread on a core that is already running, although its last core is idle. The soak's bound has no room for that.
- **Short slices are not enough.** Under EEVDF a waking thread preempts only if it has not had more than its share, and otherwise waits for a tick of 4 ms. Upkeep therefore
  yields, in the engine's `give_way`, when it finds itself on a borrowed core. It holds no lock there.
- **`SCHED_IDLE` lost** (`b218505f`), although it protects hits as well. It applies on every core, so ingest or any other program can starve a flush that holds memory and locks.
  That was seen only once: in one second of an overload, with floating read threads, upkeep fell from about 2 cores to 0.7. Without privileges a thread cannot switch in and out of that class.
- **`SCHED_BATCH` was not run.** It only keeps a waking thread from preempting, and the delay here comes from a thread that is already running.

Work that never calls `give_way`, such as an upload, does not yield. So the build was compared once more with the fixed division, which `b1e58bc1` still has. Both had the
[other fix for reads](what-the-slowest-reads-wait-for.md), and rows had a quarter fewer reads than above.

| | Seconds of each | Fixed: p99, ms | Upkeep: cores; wait | Shared: p99, ms | Upkeep: cores; wait |
|---|--:|--:|--:|--:|--:|
| Soak | 30 | 0.79 | 1.0; 0.5 | 0.80 | 1.1; 0.4 |
| Rows | 18 | 1.2 | 1.6; 2.9 | 1.6 | 3.3; 0.7 |

On rows, upkeep got twice the cores while it had a backlog, and that cost 0.4 ms. Borrowing only the upper half of the read cores gained nothing in the soak, at 0.82 ms.

## Leaving a core that is taken

This is half of `half-the-cores` on 8 cores, of which 4 each had four spinning threads. The rows are from three runs.

| Variant | Seconds | Reads answered | Upkeep, cores | Undurable WAL |
|---|--:|--:|--:|---|
| The fixed division | 7 | 14% | 0.6 | Steady |
| Read threads float | 7 | 49% | 0.7 | Steady |
| Everything floats | 7 | 43% | 0.8 | Steady |
| Connections move to spare threads, of niceness 3 | 12 | 63% | 0.55 | **Rose from 0.4 to 2 GB** in 24 s |
| **The spare threads have upkeep's niceness of 6, and the others 0** | 16 | 69% | 0.7 | Steady at 0.7 GB |
| The spare threads have 9 | 8 | 70% | 0.9 | Steady |

The final build, with other changes in it, ran once more with 0.65 of the tenants and rates on 12 cores, of which 6 were taken for 30 s. That is 13% less load for each core than at the full size.
**No read failed.** The median was under 1 ms in 25 of those seconds, and the fault's p99 was 374 ms, from a few seconds that were not explained. The p99 was 2.0 ms before the fault, and 4.4 in the 15 s after it.

Each thread reads its own wait from `/proc` ten times a second, while it has turns. The balancer counts the speed that a thread lacks as demand, so its usual rule
moves the connections. Tied threads also keep their share of the busy cores, which floating ones give up.

Spare threads are closed while no core is lost. Otherwise every flood of reads would take the cores of flushes.

A watcher that unties the threads of a busy core was not built. It would cover the workers of ingest too, but it switches affinities under load, as
[the reservations](fixed-pools.md) did.

## What it costs

- A server has twice as many read threads, with a ring and a submitter for each. The spare ones sleep.
- A thread without connections is not measured. So while a core stays lost, a connection tries it again every few seconds, and is late for up to 0.2 s.
- Time that a hypervisor withholds is no wait in a run queue, so nothing moves for it.
- Floods were compared only roughly, with other changes in the build. In one pair of `flood-neighbour`, the calm tenants' p99 was 51 ms before and 163 after beside a flood of hits, where the
  load tool was probably short of cores. It was lower afterwards beside the other two floods.
- On 8 cores, reads went on failing for 10 s after the fault, while the four read cores were full with 40,000 misses a second.
