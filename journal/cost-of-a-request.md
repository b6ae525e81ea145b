# The cost of a request outside the engine

## The problem

A profile of `peak.toml` put 1.1 cores in framing reads and finding their tenants, 0.6 in the
overhead of appends, and 0.9 in the allocator, page faults and reclaiming. When the server fell
behind, the client's search for overdue calls took another 0.9 of the load tool's cores. The report
also did not show that the peak held only while compaction was being put off.

All figures below are from a guest with 32 cores of an Intel Xeon (model 207, 2.1 GHz). The builds
were optimized, without LTO. The variants ran in turns, three times each. Other work kept the load
average between 90 and 190, and the guest cannot count instructions. So latencies meant nothing, and
the server's total processor time varied by 20% or more between runs of one build.

## Deadlines in the client

`Link::expire` visited every open call twice. A connection now keeps its deadlines in a `BTreeSet`.
A loop without a socket submitted 500,000 calls to one link, one every 160 µs of a simulated clock.

| Open calls | Scanning, ns of processor time a call | Ordered set |
|---|--:|--:|
| 4, which end in time | 155, 143, 139 | 198, 169, 197 |
| 100, which end in time | 159, 148, 135 | 231, 191, 228 |
| 1,000, which time out | 461, 406, 379 | 358, 304, 366 |
| 10,000, which time out | 2,277, 2,136, 1,790 | 413, 323, 442 |
| 60,000, which time out | 4,732, 2,944, 3,856 | 416, 406, 476 |

A healthy call pays 30 to 90 ns more, which is about 0.02 cores at 300,000 calls a second. In
return, the cost hardly grows with the backlog. Deadlines are also exact now, where the scan ran at
most every 5 ms.

## The backlog in the report

Each phase reports `backlog_jobs`, `backlog_depth_mean`, `backlog_depth_max` and `backlog_mb`. The
number of waiting jobs is not enough, since it misses work that is put off before it is queued. So
the other three come from the indexes in the store. One short run ended with no waiting job, while
its deepest tenant had gone from 2 deltas to 8, and all deltas from 141 MB to 716.

## Four arenas

jemalloc makes four arenas for each core, so a server with 16 cores had 64.

| Peak resident memory, MB | 64 arenas | 4 arenas |
|---|--:|--:|
| The small requests of the next section | 418, 416, 411 | 405, 406, 405 |
| Loading and warming 1.8 GB of pages, with a budget of 8,000 MB | 1,681, 1,646, 1,621 | 1,573, 1,520, 1,568 |
| Then 25 s of 30,000 reads a second and 80 MB/s of log | 2,164, 2,249, 2,229 | 2,271, 2,156, 2,034 |
| The same loading with a budget of 1,500 MB | 1,147, 1,144, 1,156 | 1,126, 1,131, 1,125 |

Four arenas save 2 to 6%, except in the third row, where the runs overlap. That row's cores were
1.20, 1.14 and 1.26 against 1.07, 1.18 and 1.24, so no contention showed. Under the same load, the
smaller budget gave no usable comparison: the processes were starved of cores, and reads failed in
one run of each variant (84 with 64 arenas, and 32,449 with four). The earlier profile had found
0.4 GB at 70% of `soak.toml`, in one run. Neither that figure nor the p99 was checked again.

## The server's profile

2,000 tenants of 8 pages got 50,000 reads a second from memory, and then 15 MB/s of small appends,
for 6 s each. The figures are percentages of the `perf` samples of the read threads and of the
ingest threads, by function and without callees.

| | Reads | Appends |
|---|--:|--:|
| The kernel | 42 to 47 | 34 to 37 |
| Parsing the name, finding the tenant and checking its lease | 6.9, 7.4, 7.4 | 6.1, 5.3, 5.2 |
| Of that, the lease | 1.3, 1.4, 1.3 | 1.3, 1.0, 1.1 |
| CRCs of frames | 2.2, 2.6, 2.0 | 1.6, 1.1, 1.2 |
| Clocks | 2.9, 2.6, 3.5 | 2.6, 2.4, 3.2 |
| Looking into the index | 1.7, 2.2, 1.7 | 2.5, 2.4, 1.9 |

The CRCs take about 0.45 µs of a read and the lease about 0.26 µs, so neither needs work.

**Kept: copies in the view.** Each answer followed the index to its last mark, to say whether its
position is durable. Each append walked the top strata, for back-pressure. The view now holds both
results. With a switch in one binary, the last row fell from 1.6, 2.0 and 2.0% to 0.2, 0.3 and 0.4%
for reads, and from 2.7, 2.5 and 2.6% to 0.5, 0.6 and 0.9% for appends. The server's total is too
noisy to confirm a gain of that size.

**Lost: names stored inline.** With `SmolStr` in `TenantName` (commit `d6d556e`), a request
allocates no name, and the lookup follows one pointer fewer. The guess was that this would halve the
second row. It stayed at 7.2, 7.0 and 7.4% for reads, and at 6.0, 6.2 and 5.2% for appends.

**Not built: remembering the tenant on its connection.** The load tool spreads thousands of tenants
over a few dozen connections, so one remembered tenant would seldom be the next. A table for each
connection would probably be colder than the shared one. It may pay with a connection for each
tenant, by at most 6%.

**Not built: fewer readings of the clock.** A turn's steps are counted by the clock, and the lease
needs a time after a request's arrival. The readings that could go are an estimated 1%.

No function of the program took more than about 3% of a small append. Its cost seems to be cache
misses, spread over the separately allocated parts of a tenant. Prefetching the tenants of all the
frames of a turn, or putting those parts together, has not been tried.
