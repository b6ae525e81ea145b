# Charging memory before it is allocated

This follows [owned-memory.md](owned-memory.md), and replaces its watchdog.

## The problem

An operator must be able to give `--memory-mb` to the kernel as a limit. A watchdog measured the process every 25 ms
and shrank the cache afterwards, and nothing stopped the process from growing meanwhile. `stall.toml` peaked at 8.1 to
8.3 GB of 8, `memory-1000.toml` at 1,069 to 1,158 MB, and `memory-500.toml` at 818 to 1,191 MB.

## What there is now

[The manual](../docs/resource-control.md#memory) has the steps: every allocation is
charged, the cache gives way, bulk work pauses until it has, and the other budgets are cut when the cache has little left.

## What we tried

These are peaks of resident memory in MB, one figure for each run. The virtual machines had 8 cores, which the server
shared with the load tool and the store.

| Design | `memory-500.toml` | `memory-1000.toml` |
|---|---|---|
| Large allocations sleep in the allocator until the reclaimer has made room | **543** | 989 |
| No allocation sleeps, and bulk work waits as a task | **638** | 979 |
| The same with jemalloc, and requests that would wait are refused while memory is short | 484 | **1,003** |
| Arriving frames and reads of the store wait too | 488, 466 | 986, 995, 986, 997, 977 |
| Buffers are charged as they are filled, the margin is wider, and the log's connections pause | See below | See below |

**Sleeping in the allocator** covers every user without naming it. But the sleeper may be a read thread, or hold a lock
that readers need. It also stops the wrong step, since a buffer takes memory when it is filled and not when it is allocated.

**Measuring on the reclaimer's thread** was part of that first design. Frees are not credited, so memory would look short
whenever the reclaimer was busy, and one of its rounds took up to 100 ms on a crowded machine. Now the thread that
allocates measures.

**The allocator mattered most.** A sampling profiler counted the heap's live bytes. Late in `memory-500.toml`, mimalloc had
126 to 203 MB live while 450 to 530 MB were neither cache nor log. The cache was at its floor, so nothing was left to
reclaim. In a copy of `stall.toml` with 2,000 MB, the same figure after the pause was 545 to 569 MB with mimalloc and 264
to 362 MB with jemalloc. `overload.toml` took 2.13 cores with mimalloc and 2.15 with jemalloc, in one run each. The two
have not been compared at the peak's rates, and mimalloc was not tried without its large pages.

## Wrong guesses

- That charging an allocation charges its memory. Downloads had allocated 55 MB, a measurement had found little of that
  resident, and the process then grew by 14 MB in 7 ms with no new allocation.
- That the watchdog made an idle server expensive. The reclaimer takes 0.001 of the 0.03 to 0.04 cores in `idle.toml`.
  The largest part is `Host::usage`, which visits all 10,000 tenants for each heartbeat and each request for metrics.

## Results

These runs are of the last design, on the same small machines. Bold figures miss their bounds.

| Workload | Budget, MB | Peak, MB | Other bounds |
|---|---|---|---|
| `memory-500.toml`, seeds 601 to 603 | 500 | 484, 478, 481 | Reads failed afterwards: **57,852, 33,923, 51,507** |
| The same, seeds 71 to 73, on another build made while the last change was written | 500 | **502**, 475, 471 | **66,977, 37,411, 55,026** |
| `memory-1000.toml`, seeds 611 to 613 | 1,000 | 949, 960, 957 | All met |
| `stall.toml` at 30% of its rates, with 12 big tenants on 4 cores | 2,000 | 1,928 | No read failed |
| `surge.toml` at 40%, with 10 big tenants | 1,000 | 944 | Did not recover |
| `surge.toml` at 50%, with 14 big tenants on 4 cores | 5,000 | 4,832 | Did not recover |
| `bulk-outage.toml` with a smaller store | 4,000 | 3,147 | The modest tenants' p99 was **7.0** and **5.1** ms after the outage (3) |
| `idle.toml` | 420 | 202 | 0.039 cores (0.05) |

With 8,000 MB and a full cache, about 200 MB were neither cache nor log before the log of `stall.toml` arrived, 300 to
420 MB under its load, and up to 1,040 MB after the pause. That is one run, before the last change, on cores so crowded
that most reads failed. Its peak was 7,980 MB.

`--max-undurable-mb` now defaults to half of the memory less 100 MB, and at least 3,900. A server with 20,000 MB held
5,586 MB of log through an outage with a p99 lag of 12 ms. `memory-64000.toml` itself has not been run since.

## What is left

- **The bound is not proved, and 500 MB is marginal.** The peak of 502 MB came just after the cut of the budgets had been
  lifted, while the cache held only block indexes. Earlier builds reached 500 and 571 MB in the same state, once the load
  had ended. Indexes that reads are using cannot be evicted, but the shortage is computed as if they could. That is the
  likely cause, and it has not been tested. Once nothing can be reclaimed, work in progress goes on so that it can finish.
- **`memory-500.toml` does not recover in time.** Its large tenants' log was 20 s late in the run that we examined, and
  is 11 s late even with 4,000 MB. With 4,000 MB no read fails afterwards.
