# Submitting disk reads from the read thread's own core

A large server has since [gone back to a shared submitter](packing-connections.md#what-was-kept).

## The problem

With the page table, half of the soak took 2.06 cores of read threads and 0.29 of submitters. That is 16 µs a page, against
a floor of about 5.5. The plan was to shorten the path of a miss in the program, and then that of a hit.

All figures are from a guest with 32 Intel Xeon cores. The *small soak* has a quarter of the soak's tenants, a server of five
cores, 60,000 pages a second and 78 MB/s of WAL. About a fifth of its pages miss.

## Where the time goes

These are 10 s of the small soak's read threads, in 29,600 samples. The submitter had 5,200 more.

| Stage | Share, % |
|---|--:|
| The kernel: TCP, `epoll` and switches | 33 |
| The kernel: waking other threads, mostly the submitter | 8 |
| Misses: futures, three hash tables, the block index, the ring, and caching the base | 11 |
| Hits: finding and copying | 11 |
| Prefetching, of which half is the translation of two addresses | 8 |
| Checksums, which include the wait for a cold base | 7 |
| Connections, framing and admission | 7 |
| Tokio | 7 |
| The allocator, clocks and the rest | 7 |

No lookup, timer, lock or allocation of a miss has much over 1%. So the base's place in the page's entry, which would save at most 3%,
was not built. The largest single item was the kernel's: a miss woke a thread on another core three times. The read thread woke
the submitter, the device's interrupt woke the submitter again, and the submitter woke the read thread.

**A wrong first profile.** `perf record -p` showed a fifth of the read threads' time in `finish_task_switch`, and the server took 0.6 cores
more while it ran. In this guest, following a process reprograms a timer at each switch. Sampling whole cores with `-C` does not.

## The options, in a model

A program in C had one read thread that works for 8 µs on each request, and reads 4.5 KB directly from the disk for one in six. Each cell is from 2 s.

| Who submits | Cores at 30,000 a second | A miss's median; p90, µs | Cores at 70,000 | Median; p90 |
|---|--:|--:|--:|--:|
| A thread on another core, as before | 0.55; 0.57 | 162; 208 | 0.96; 0.97 | 147; 199 |
| The same with Linux AIO, which completes in the interrupt | 0.51 | 133; 173 | 0.93 | 129; 190 |
| One of the ring's own workers | 0.55 | 156; 226 | 0.93 | 127; 181 |
| **A thread on the same core** | 0.46 | 121; 173 | 0.85 | 152; 288 |
| The same with Linux AIO | 0.45 | 118; 439 | 0.82 | 128; 232 |
| The read thread itself | 0.43 | 100; 131 | 0.79 | 112; 191 |

The last row stops all hits when the device's queue is full. Linux AIO would save a little more, and was not built: it has no workers for a
file system that blocks before it submits.

A thread on the same core had [lost before](calm-neighbours.md), because a flooded read thread keeps its core until the next tick. In these runs the
read thread never sleeps, and has 10,000 misses a second.

| The submitter | A miss's p90; p99, µs |
|---|--:|
| On another core | 294; 683 |
| On the same core | 1,457; 4,083 |
| There, at a higher priority and with shorter turns | 943; 3,742 |
| **There, and the read thread yields whenever the submitter has work** | 265; 1,341 |
| Both | 269; 1,147 |

The ring's flag `IORING_SQ_TASKRUN` tells that completions are waiting, so the read thread knows when to yield without a system call.

## What was kept

1. Each ring has a submitter, which inherits its read thread's core. The core that the submitters had is now a read thread's.
2. A connection receives at the start of its turn. Each wake-up used to take an empty turn first.
3. A miss wakes no task when it begins. It used to wake the ring's task, and its own connection through `FuturesUnordered`.
4. `PageBuilder` builds a page in a function of its own. Inlined, it gave the code that copies each record a stack frame of 24 KB, whose pages were all probed.

The first three were timed together, before the pools were fixed. The two servers of a row ran at the same time, and changed cores between rows.

| Pages a second | Before: read threads + submitters, cores | After | The median second's p99, ms |
|--:|--:|--:|--:|
| 60,000 | 0.89 + 0.19 | 0.82 + 0.22 | 0.42 to 0.38 |
| 60,000 | 0.88 + 0.19 | 0.84 + 0.19 | 0.38 to 0.34 |
| 120,000 | 1.29 + 0.25 | 1.11 + 0.28 | 0.38 to 0.34 |
| 120,000 | 1.32 + 0.24 | 1.23 + 0.32 | 0.42 to **0.46** |

**That is 0 to 10% less, and under 5% on average, where the model had promised 15 to 20.** By the kernel's accounts one program differs from itself by 4% between the two sets of
cores, and the samples of the first row show no gain at all. Against the first profile, wake-ups fell from 3,600 to 1,500. But switches rose from 1,000 to 2,600, and
notifying the device from 1,700 to 2,800, probably because a submitter no longer gathers several reads while it wakes up. Changes 2 and 3 took about 250 samples, or under 1%, from
the connection's turn and the balancer. Change 4 was not timed, and its functions had about 1%.

The clearer gain is beside a flood of misses. This is one run each of that phase of `flood-neighbour.toml`, cut to 8 s.

| | Before | After |
|---|--:|--:|
| The calm tenants' median; p99, ms | 0.63; 7.6 | 0.48; 2.1 |
| The flood's pages a second | 332,000 | 302,000 |

## What is left

A page costs about 17 µs at 60,000 a second and 12 at 120,000, so the floor is far off. A round of one request costs more than the request, and the
rest is spread over hundreds of functions whose data are cold. Fat LTO, a profile-guided build and sockets on the ring have not been tried.
