# What the disk keeps

## The problem

The disk is a cache, and a download costs a thousand times the bytes of a read. A cache that admits
too readily spends the link on swapping equals. One that is too slow leaves a hot set in the store.
Four workloads bound both mistakes. Their bounds were set before any run of them, with one exception. Commit 2203063 doubled both the memory and its
bound in `scan.toml` and `moving.toml`, from 300 to 600 MB, and did not say so. The results below, and those in `docs/performance.md`, are with 600.
Both files have 300 again. With that, each passed its one run at `485c7ee`: `scan.toml` in 259 MB, with 2,400 MB downloaded and no hot read
remote, and `moving.toml` in 258 MB, with 1,410 MB and 1.7%.

| Workload | What it does | Bounds in the steady phase |
|---|---|---|
| `scan.toml` | loops over more than the disk, beside a hot set that starts in the store | 2,950 MB, 1% of hot reads remote |
| `moving.toml` | wakes a tenant every 2 s, with stray reads of all | 2,000 MB, 5% |
| `thrash.toml` | reads 120% of the disk evenly, beside a neighbour that writes | 5,000 MB, 27% |
| `partial.toml` | reads a fifth of each large layer | 1%, and 800 MB in the whole run |

## What we chose

Extents of 8 MiB. One is downloaded when ranged reads have cost as much as it would, and only if it
beats the best of the extents that would make room: by its rate, or because they have lain unread
for much longer than it takes to be visited again. A pass over an extent counts as one read. The
rules are in `crates/residency/src/heat.rs`, and their tests run on the ledger alone.

## The rivals

Each was built, run and removed by the commit after it. They share the fetcher and its read-ahead.

- **Whole layers with admission** (`01f91cf`): the same rules, but a layer is heated, admitted,
  downloaded and evicted as one.
- **Plain LRU** (`820ebe7`): every miss starts a download if a buffer is free, and the extent read
  longest ago goes.
- **No admission** (`9f2f3e1`): a download may use free room, and displaces nothing.

Every figure is one run, on a machine of 32 cores with a load average between 70 and 220, so we give
no waits. Unless we say otherwise the cache's directory was in memory. A cell is the MB fetched in
the steady phase, the requests, and the share of remote reads in the group that is bounded. Bold
misses a bound. Extents are `235801e`. The rivals were measured before they were rebased over other
work, and the two straw men on top of `67e3888`.

| Full size | Extents | Whole layers | Plain LRU | No admission |
|---|---|---|---|---|
| scan | 2,458, 6,466, 0% | 2,594, 5,176, 0% | **3,998**, 3,321, 0% | **6,269**, 150,286, **86%** † |
| moving | 1,395, 10,570, 1.4% | | **5,782**, 9,428, 1.5% | **3,716**, 228,417, **62%** † |
| thrash | 1,628, 70,222, 17% | | | |
| partial | 0, 0, 0% (456 MB in all) | 779, 1,547, **42%** (**2,358** in all) | | |

† The tool sent reads about 2 s late, which inflates the bytes. On scan, 430,875 reads failed too.

Empty cells were not run. Full-size runs took too long for a whole table, so we also divided pages, layers,
disk, rates and the bounds on bytes by four:

| A quarter | Extents | Whole layers | Plain LRU | No admission |
|---|---|---|---|---|
| scan | 673, 1,751, 0% | 642, 1,316, 0% | **982**, 654, 0% | 681, 54,545, **84%** |
| moving | 365, 6,743, **5.1%** | 390, 5,790, 4.2% | **5,064**, 2,513, 0.6% | **677**, 51,465, **50%** |
| thrash | 127, 16,372, 15% | 159, 20,535, 19% | **5,950**, 16,296, 15% | 229, 29,253, **27.3%** |
| partial | 0, 0, 0% | 195, 385, **19%** | | |

Both straw men fail scan and moving at both sizes. Whole layers are about as good as extents where
every layer is read evenly, a little better on two of the small runs and a little worse on thrash,
where they leave part of the disk empty. They lose badly when only part of a layer is read. We expect
that to be the usual case, so we kept extents.

## Wrong guesses

1. **The first policy** (`0319099`) never let misses decay, and let anything replace a cold extent.
   It fetched 3,264 MB on scan, 4,704 on moving (1.8% remote) and 6,350 on thrash.
2. **Rent, the rule of reuse and read-ahead** (`521cbd8`) were meant to cure that. Scan got worse:
   4,768 MB, with 72% of its reads remote and 2,131 MB written. Moving gave 2,403 MB and 13%, in an
   overloaded run. A pass weighed four reads, and each read out of order weighed one more and counted
   as a new visit. That was enough against residents whose heat had decayed to nothing since the
   last loop. Now a pass weighs one, a lead must be three standard deviations, a read is compared with
   the eight before it, and a visit needs a pause (`e11b9ee`). With four reads remembered, a loop over
   four badly lagging connections still downloaded every extent in the ledger's tests.
3. **We thought that this was all.** With nearly that policy, on a real disk that stalled, scan fetched
   8,528 MB and failed 85,671 reads. The reads that piled up passed for a stampede, which downloaded
   the whole layer, evicted more of the loop and made the stall longer. A crowd must now be spread over
   what it downloads (`67e3888`). That went too far for a stampede in page order (`3c53d55`).
4. **We compared with one victim, and then evicted another.** One dead file of 20 KB let in 8 MiB, and
   the eviction drew a new sample and took a hot extent. Thrash passed all the same (3,170 MB), but its
   figures by second showed steady swapping. A test on the ledger made 134 downloads where it now allows
   two. With `235801e` the quarter of thrash fell from 827 MB to 127, and whole layers from 2,889 to 159.

## What is still weak

- The half-life is never less than 8,192 reads. A disk of 36 extents therefore forgets slowly, which
  we believe is why the quarter of moving just misses its bound.
- **A stall still costs a scan.** At `b6450cd`, on a real disk, moving passed these bounds (1,399 MB,
  1.9%) and scan did not: 3,366 MB, with no failed read. It fetched about 53 MB/s, within the bound,
  until the tool stalled for 2 s, and up to 282 MB/s after that stall and a shorter one. We take it that
  a backlog arrives too far out of order to be told from random reads.
- Far worse overload is not survived. At `67e3888`, with the
  load average at 220 and the tool itself 7 s late, scan fetched 7,524 MB and failed most of its reads.
  Moving, 4.7 s late, fetched 1,493 MB, had 6.3% remote and failed 127,829. We have not repeated those
  conditions since.
- `store_get_mb` of a scan includes hedged requests and a 3% overlap between windows.
