# An arena for bases and tails

## The problem

The page table keeps two buffers for each page. A *base* is a packed image that never changes, of about
4.1 KB in the soak, 4 to 6 KB on rows, and 8,210 bytes if it is incompressible. A *tail* grows by a record
of about 85 bytes at a time, and is then freed. Together they are 80% of a server's memory, and each 1% of
memory that is wasted makes about 0.2% more of all reads miss.

The soak appends 1.9 million records a second to random pages, and replaces 100,000 bases. Eviction frees
buffers at random, and that memory must come back, because a server stays within its budget.

## The benchmark

    cargo run --release -p tidewell-resources --example arena -- [PAGES [BASE_BYTES [THREADS]]]

It keeps 1.2 million pages, with 3.0 GB of bases and 1.6 GB of tails. Twelve threads append as fast as they
can, and mix in images, sweeps and misses at about the soak's ratios. After three sweeps it frees half of
the pages at random. Times are processor time, and include finding and locking the page. *Resident* is the
process's memory over the buffers' lengths, after a pass of `defragment` and a trim.

The machine is an Ice Lake VM. The runs had 20 cores to themselves but shared the memory with builds, so one
program's times varied by up to a fifth between series. Compare only within a table.

The other allocators are in `f2d6a0f1`, where the example takes the allocator's name first. Set `ENDS=1`
there to repeat these runs. Today's example has the system's heap, which it does not trim. That adds about
30 MB to its resident size.

## The options

Three runs each, in turns:

| | ns for an append | ns for a base | Resident | After half is freed |
|---|--:|--:|--:|--:|
| **Slabs of size classes** | **201, 230, 222** | **1,114, 1,193, 1,149** | **1.08** | **1.08** |
| `Vec` on jemalloc, doubling | 203, 242, 218 | 1,269, 1,228, 1,143 | 1.58 | 2.85 |
| `Vec` on jemalloc, growing by one class | 300, 379, 363 | 1,163, 1,238, 1,168 | 1.39 | 2.50 to 2.77 |
| `rlsf` in 12 locked shards | 576, 807, 545 | 2,985, 4,195, 2,862 | 1.08 | 2.16 |

The slabs gave back 2.5 GB in 0.45 to 0.52 s of moving on one thread, and 0.08 s of trimming. Neither
library can move a buffer, so jemalloc gave back a tenth of its memory at most, and `rlsf` none.

The benchmark runs over 20 times as fast as the soak, which is hard on the locks of `rlsf`. With one thread and a
third of the pages, on shared cores, it took 234 and 1,225 ns against the slabs' 170 and 1,091 (one run each).
It packs as well as the slabs do. It lost because its memory does not come back, and because a free must
wait for a shard's lock.

Resident memory with other bases, in one smaller run each:

| Bases | Slabs | jemalloc, by one class | `rlsf` |
|---|--:|--:|--:|
| 4,000 to 6,000 bytes | 1.08 | 1.52 | 1.08 |
| 8,210 bytes | 1.07 | 1.40 | 1.08 |

Of the slabs' 7.6%, rounding and the tails' slack are 6.4, and free slots are 1.1. Bases alone lose under 3%
at 4.1 KB and under 4% at the other sizes, which a test checks.

## The design

- **A slab is 256 KiB.** A chunk of 64 KiB holds only 7 incompressible pages, and would lose 14% on them. The
  pool keeps the two sizes in separate mappings, so that scattered chunks do not block slabs.
- **A class stays on the heap until it holds 1 MiB.** About a hundred classes with a slab each would take
  25 MB, and a simulated server has 1. With a tenth of the pages, 460 MB, resident memory was still 1.08.
- **Free slots are bits beside the slab,** and each thread has a small stack of them. A free reads only the
  slab's header, which leads to the arena.
- **Allocating and freeing do not wait for a class's lock.** After some microseconds an allocation goes to the heap,
  and a freed slot stays in the cache. With 30 threads on 10 cores, resident memory was still 1.08. The pool's
  lock and the heap's own locks can still be waited for.
- **A pass follows a plan.** Each class marks as many of its emptiest slabs as the others have room for, so
  one pass is enough.

## How tails grow

These are the second and third sweeps of one run each, before the last change in the next table.

| First capacity; each step | ns for an append | Resident |
|---|--:|--:|
| 128; an eighth and 128 bytes | 267, 268 | 1.062 |
| **256; an eighth and 256 bytes** | **209, 243** | **1.076** |
| 256; a quarter and 128 bytes | 251, 243 | 1.081 |
| 256; a half and 128 bytes | 212, 210 | 1.120 |
| 256; doubling | 202, 195 | 1.176 |

Most moves are of short tails and most slack is in long ones, so a fixed step buys more than a larger factor.
In two more runs each, the first two took 197 and 216 ns, and 188 and 187. In the soak, 20 ns is 0.04 cores, and
the misses from 1.4% of memory are estimated to cost the same. Rows have three times the appends, which decided it.

## What each change gained

| Change | Gain |
|---|---|
| Sizing a thread's cache by its class's slots, and not its slabs | Small classes had almost no cache. The two functions that spin on their locks fell from 29% of the profile to about 2%, and an append from 273–301 ns to 244. |
| Going on with a pass until under 0.8% is draining, and not stopping at 3% | Resident memory fell from 1.088 to 1.062. |
| Prefetching a new buffer for writing before the copy | A base fell from 1,136 and 1,121 ns to 996 and 950, and an append from 188 and 187 to 181 and 167. |

The first two were measured in the same run, but one changes only time and the other only memory.

## Wrong guesses

- That prefetching the whole of a tail which is about to move would hide the move. It gave 206 and 217 ns
  against 216 and 221, which is within the noise. It is `Buffer::prefetch_append` in `f2d6a0f1`.
- That copying would dominate appends. Doubling saves only a tenth to a quarter. About half of the profile is atomic
  instructions that wait for earlier loads and stores of cold memory, and most of those are the pages' own locks.
