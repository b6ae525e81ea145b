# A cheaper load tool, which says when it was disturbed

The load tool took 7.5 cores for the soak and 8 for 40% of `real-steady`. When it lacked cores it ran late and then sent
bursts, so some collapses were partly its own. The goal was half the cores, for the same load and the same checks.

Tests first pinned digests of a seed's arrivals, positions, pages, due times and records as `4db144c2` makes them. Others
plant one wrong byte in a packed base, in a record and in a plain page, of noise and of rows. Writing those showed that
the tests' proxy dropped the flag for packed pages, so no test had tampered with one.

All figures are from 20 cores of a Xeon (Emerald Rapids) virtual machine whose other 12 cores were busy with builds. The
server was that of `4db144c2`, with 8 cores and its files in memory. The workloads kept their shapes, but had an eighth of
the large tenants' pages and one phase of 11 to 17 s. A figure is from one run unless several are given.

## Where the cores went

The first guess was the client library, at 23 µs a request. It was wrong on this machine. Half of the soak took 7.6 cores,
and six of those were reading threads, which poll so as to send on time. They were idle for three quarters of that.

| A request of the soak, 1.5 pages | µs | Floor, estimated |
|---|--:|--:|
| `send`: waking the server's core | 3.8 | 3.8 |
| `send`: TCP at both ends | 2.9 | 2.9 |
| `recv`, `epoll` | 1.9 | 1.9 |
| Unpacking (3.0 for one page of rows, mostly LZ4) | 1.2 | 0.7 |
| The frame's checksum and the fingerprint | 0.6 | 0.5 |
| The client library and the tool's bookkeeping | 2.8 | 1.0 |
| A task for the query | 0.7 | 0 |
| **All** | **13.9** | **10.8** |

So a request was within 30% of its floor. The kernel's part falls only if requests share a `send`, which would make the
server's work easier. An append to a small tenant costs about 11 µs, spread over some 35 misses of the processor's cache.

## What each change gained

| Change | By itself |
|---|---|
| Up to three clients share a reading thread | 6 cores became 2, for half the soak and for 40% of the rows |
| The allocator keeps freed memory | Writers at 30% of the rows: 1.82 to 1.39 cores. Later pairs varied by 0.3, so this is doubtful. |
| A few long-lived tasks make the queries | About 0.5 µs a request, by the profile |
| Positions are worked out beforehand | About 0.3 µs a request, by the profile |
| No search of the resend buffer for the newest marks | 0.08 cores at 30% of the rows, by the profile |
| One task schedules a thread's writers | About 0.1 cores there, by the profile |
| Entries are generated into the resend buffer, and their rows are prefetched | About 0.1 cores there, by the profile |
| Names and counters that threads do not share | Not measured apart |

Together the changes to the writers saved only a tenth of their cores. **Nearly all of the gain is idle polling.**

The number of clients had to stay. A client sends on its first connection whose queue is short, so fewer clients would keep
fewer connections busy, and give the server larger rounds. A test shows that each client has the same queries and
connections on any number of threads.

Waking a core costs 14 µs on some machines, where four threads could not send the soak. So the tool times a request over
loopback as it starts, and shares threads only as far as that allows. Single pairs of cores gave 12 to 19 µs here, so it
takes the best of five. The result never changes the clients.

## The two tools in turns

| Three seeds each | Half the soak, before | After | 40% of the rows, before | After |
|---|---|---|---|---|
| The tool's cores | 7.4, 7.4, 7.4 | 3.2, 3.3, 3.3 | 8.4, 8.1, 8.1 | 4.0, 3.9, 3.8 |
| The server's cores | 3.4, 5.8, 3.4 | 3.5, 3.7, 3.5 | 5.5, 5.4, 4.9 | 5.2, 5.0, 4.8 |
| p50, µs | 55, 114, 55 | 70, 79, 66 | 67, 69, 58 | 119, 93, 91 |
| p99, ms | 0.15, 5,745, 0.15 | 0.24, 0.24, 5.3 | 1.8, 3.3, 0.79 | 2.3, 0.75, 84 |
| The tool's lateness at the p99, ms | 0.03, 0.11, 0.02 | 0.07, 0.08, **1.6** | 0.05, 0.04, 0.03 | 0.28, 0.11, **38** |

No read failed or was wrong. In the second old run the server's ingest fell 6 s behind.

The price is slack. A thread that is 70 to 80% busy adds 10 to 50 µs to the median. In two runs of six it was also late for
2 or 3 s. The writers overslept in those runs too, but the cause was not found. The report says when that happens, and
`--read-threads 8` gives each client a thread again.

The full loads were not run, for lack of 32 idle cores. By the same rule the soak gets four reading threads in place of
eight, so it should take about 6 cores and not 10.5. All of the rows still get eight threads, each about half busy.

## Shared threads lost as the default

The tool of `7df73c89` shared threads by that rule, and it was wrong too often. Half of the soak had a p99 of 190 ms because
the tool was late. At 80% of the soak, on 20 cores, its lateness grew from the fifth second on, before any read had been
retried, until it reached the reads' deadline of 10 s.

The rule left too little slack. It filled a thread to 80%, by the best of five timings of 20 ms on an idle machine, while
single pairs of cores differed by more than half. A thread that full needs four seconds to make up for one that it lost,
and never does if a request has become a quarter dearer. A late read also asks for an older position than the workload
means, which makes the server's work harder.

So each client has a thread again, and the timing over loopback is gone. `--read-threads` still shares them on request.
With eight threads on 32 cores of an AMD EPYC, the whole soak took 10.3 cores in the tool and 1.8 in the emulator, and the
tool was late by 0.27 ms at the p99 although the server collapsed. The rows took 11.4 and 1.1. Both fit beside a server of
16 cores. In that run of the rows the tool was 47 ms late, while the server was failing a seventh of the reads.

## What lost

- **Two threads for the writers,** with the same eight clients, took 1.0 cores in place of 1.6, and 1.15 in place of 1.37.
  But the clients' timers then tick together, and the server took 0.2 to 0.4 fewer cores. That is an easier load.
- **Prefetching a writer's state** in the client library gained nothing: 1.05 cores against 0.99.
- **Pinning the writers** gained 0.1 cores, and they overslept by 34 ms beside the emulator.

Each was an experiment of a few lines, and was not kept.

## A backlog

A server was killed during an outage of the store, under 40,000 reads a second, so that about 360,000 reads waited. Nothing
in the client library was quadratic. The tool was at fault: it let 16 woken reads go on in each turn of a thread, while a
turn could take thousands of answers from the sockets. The answers piled up with their pages, page faults took a quarter
of the threads' time, and only 32 new queries started in each of those long turns.

| | The tool's lateness at the p99, ms | From the first answers until drained, s |
|---|--:|--:|
| Woken reads in order | 1,335, and 8,700 on a busy machine | 6 |
| The newest first, which was the first guess | 1,869 | 7 |
| 4,096 woken reads and 1,024 new queries in a turn | 64 | 5 |

The rest is the two threads' own work, about 13 µs for each waiting read, whose state is cold. Against a server of one core
that failed half of 300,000 reads a second, the tool was late by 0.37 ms at the p99 on 5.3 cores. It had been 0.25 on 9.4.

## Calm seconds

Voiding the runs from which the host withholds cores would hide that a busy host makes the server fail reads. So every run
counts, and the p99 of its calm seconds stands beside the whole. Only the cores that the run may use count as withheld.
Pools are told apart by their threads' names, which needs nothing of the server, and so works for older builds too.
