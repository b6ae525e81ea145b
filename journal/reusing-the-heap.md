# Reusing the heap, and keeping the cache's memory for the cache

All figures are from an AMD EPYC (Zen 5) virtual machine that other work shared, from builds without LTO.
**Each is from one run.** The workload is `soak.toml` cut to 75 s, unless another is named.

## The problem

The soak's pages take 8.3 GB and the server has 8, so every byte that is not cache costs reads of the
disk. 0.5 to 1.4 GB were neither cache nor log, 415 MB of the budget were slack, and in a collapse the
memtables for late reads took 1.4 GB. Managing memory took 2 cores: the server trimmed its heap every
second and then faulted it in again, and the cache's limit rose by 175 MB a second until the next wave
of flushes cut it back.

## Where the memory was

jemalloc's heap profile and statistics, about 35 s into the load, in MB:

| Part | MB | Counted as |
|---|--:|---|
| Tails, with the allocator's rounding | 1,055 | Cache, without the rounding |
| Free memory in the heap | 230 to 650 during the overload that followed | Other |
| Extents that flushes and compactions fill or upload | 240 | Partly log |
| The cache's hash tables | 176 | Mostly cache |
| Small memtables and page directories | 130 | Log |
| Waiting requests | 80, and 300 in the overload | Other |
| Tenants' indexes; the allocator's own tables | 68; 60 | Other |

No user of the heap is large by itself. The largest part is free memory between the groups of tails,
which every retirement copies at a slightly larger size.

## The changes

1. **The allocator is the pool of buffers.** A server's heap has huge pages and no decay. It is trimmed
   when memory is short, or when much has lain unused. A pool for each kind of buffer was not built: it
   would need a change at every user, and each pool would keep its own peak.
2. **One arena,** and one more for blocks of 256 KiB and over.
3. **The cache regains memory in steps,** and only what a window of 2 s has not needed.
4. **The slack no longer grows in step with a large budget.** It is 223 MB of 8,000, and was 415.
   Budgets of up to 2,500 MB keep theirs.
5. **Memtables for late reads lie within the log's limit,** which leaves them about 0.9 GB in the soak. They could take 2.6 GB.

| Cores, in 8 s of `perf` | Before | 1, 3 and 4, trimming above 1/64 | 1 to 4, on a later engine |
|---|--:|--:|--:|
| Page faults | 0.42 | 0.14 | 0.05 |
| The reclaimer | 0.59 | 0.21 | 0.00 |
| Shrinking the cache and choosing flushes | 0.29 | 0.07 | 0.05 |
| Taking TLB shootdowns | 0.12 | 0.04 | 0.00 |
| Allocating, freeing and charging | 0.57 | 0.52 | 0.38 |
| The store's client | 0.37 | 0.48 | 0.23 |

The first two columns are of one engine, which was overloaded by then. Before that, in the first 25 s,
the server took 10.8 and 9.6 cores, and its cache was 170 to 380 MB larger. The second column also had a
cap on late reads and sampled its heap. The third has a later read path and compaction and was not
overloaded, so it shows what remains and not what these changes gain. There, 0.6 to 1.1 GB were still
neither cache nor log, and the reclaimer took 0.1 cores to trim in three of twelve stretches of 6 s. Changes 1 and 3 were
not measured apart. Change 4 gives the cache 192 MB, and the process peaked at 7,826 MB.

Change 2 was measured with ten tenants and 120 MB/s of log, as the heap's peak resident size less its
peak of live bytes. The four runs were made side by side.

| Arenas | Blocks that have their own arena | MB |
|--:|---|--:|
| 4 | From 256 KiB | 300 |
| 4 | From 16 KiB | 287 |
| 4 | From 16 KiB, and any free extent may be split | 242 |
| **1** | **From 256 KiB** | **175** |

## Wrong guesses

- **That uploads copied too much.** They already take one copy into the socket, and one checksum beside
  the layer writer's. What made the client dear in a collapse was the number of ranged GETs.
- **That the load tool might be the limit.** In that last run its four readers worked for 1.3 cores, and its
  writers and the emulator took 2.9 of their four. It was late in single seconds, probably when the host withheld cores.
- **That a trim is cheap if it is rare.** Free memory lies in many small pieces, and each costs an
  interrupt of every core. With a threshold of 1/64, the pieces between the tails alone caused trims
  that took 0.2 cores.
- **That a cap bounds the memtables for late reads.** With a cap of 210 MB they still reached 1.35 GB,
  just as the tails were shed. A cap only makes a retirement due, and the likely cause is that one task
  both folds and retires. Appends are held if the log passes its limit by compaction's memory in that way.
- **That the cache could regain its memory within 4 s.** 4 of 39 seeds of the simulated overloads then
  failed. In the one that was traced, the cache had still been growing when the simulation measured its
  load, so the slow return had given the server slack that the test did not know of. The slow return stays.
- **That tails make late reads cheap.** The four seeds of `reads_recover_in_time_after_a_spell_of_a_slow_disk`
  ran with several caps on their memtables. With a sixth of the log's limit two did not recover in time, with a
  third one, and with half or no cap none. Those memtables still spare more misses than the pages that they displace.

## What is left

Tails that lay in the pool's chunks would leave no holes and no rounding. That is an estimated 400 MB.
