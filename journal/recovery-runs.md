# Recorded runs of stampedes, thrashing, restarts, outages and failovers

Two series, each on a new virtual machine with 32 AMD EPYC cores that ran nothing else, with the workloads unchanged. Every
run is here, in order. Untouched memory is slow on such a machine, so we first wrote to about 100 of its 125 GiB. No answer
was wrong and no read failed. Bold misses a bound.

**The second machine's host was busy at first.** Its cores waited for the host's for 435 s in all during the failovers, 156 s during
the restarts and 4 s during the stampedes. In the first series that was 1, 3 and 0.5 s. The code differs too, in the move and in how pages are kept,
flushed and compacted, so the runs cannot tell the two causes apart.

| Workload | Figure (bound) | At `b4584d7` | At `be3fe90` |
|---|---|---|---|
| `failover.toml` | Seeds | 13614, 23564, 4417 | 32194, 11947, 16599 |
| | Served after, s (10) | 7.5, 8.3, 8.5 | 9.7, 9.1, **11.3** |
| | p99 of those that stay put, ms (5) | 1.9, 2.0, 2.3 | **5.8**, 4.5, **9.6** |
| | p99 of those that are moved, ms (5) | **5.6**, 2.7, 2.7 | 2.3, 2.7, 3.8 |
| | Their longest wait, ms (500) | 141, 106, 114 | 29, 26, 46 |
| | p99 afterwards, ms (5) | 0.37, 0.37, 0.43 | 2.9, 2.7, 1.5 |
| | The tool's lateness, p99, ms | 0.18, 0.24, 0.18 | 1.2, 1.1, 1.3 |
| `restart.toml` | Seeds | 4273, 22535, 28394 | 16456, 3466, 3724 |
| | Served after, s (3) | 2.84, 2.45, 2.41 | **3.17**, 2.85, **3.61** |
| | p99 afterwards, ms (2) | 0.93, 0.82, 0.88 | 0.98, 1.13, 1.37 |
| | Fetched, MB (200) | 10.5 each | 10.5 each |
| `stampede.toml` | Seeds | 2516, 21079, 1677 | 22247, 23573, 8802 |
| | The neighbours' p99, ms (2) | 1.42, 1.83, 0.81 | **2.63**, 1.20, 0.69 |
| | Served after, s (1) | 0.34, 0.38, 0.34 | 0.39, 0.37, 0.34 |
| | Requests (24) and MB (270) | 12 and 254.5 each | the same |
| | The tool's lateness, p99, ms | 2.5, 2.1, 2.5 | 2.8, 2.7, 2.0 |
| `thrash.toml` | Seeds | 23377, 21905, 31767 | not run |
| | Remote share (0.27) | 0.166 each | |
| | p50 and p99, ms (2, 300) | 0.26 and 63, 0.31 and 64, 0.27 and 63 | |
| | The neighbour's p99, ms (2) | 0.24, 0.29, 0.24 | |
| | Fetched, MB (5,000) | 612, 599, 607 | |
| | Memory, MB (600) | 524, 535, 450 | |
| | Disk, MB (5,000) | 4,950 each | |
| `outage.toml` | Seeds | 2624, 2641, 31687 | 26295, 26218, 31840 |
| | Local p99, ms (2) | 0.42, 0.50, 0.47 | 0.45, 0.46, 0.44 |
| | Remote p99 once healed, ms (300) | 1.1, 1.1, 1.6 | 1.5, 0.7, 1.9 |
| | Lag of durability, s (60) | 45.1, 45.2, 45.1 | 45.1, 45.1, 45.2 |
| | Memory, MB (2,000) | 1,949, 1,942, 1,928 | 1,896, 1,878, 1,846 |
| | Disk, MB (6,000) | 4,088, 4,087, 4,147 | 3,958, 3,910, 4,048 |

The stampede has little margin. In the second of the burst the neighbours' p99 is 10 to 50 ms, and the tool, which sends
the 5,000 reads from the same threads, is 4 to 5 ms late.

## Later series

Memory was not touched first. No answer was wrong and no read failed. The Intel machine also has 32 cores and ran nothing else.

| Workload | Figure (bound) | AMD, `27ac77b` | Intel, `a3e1fb2` |
|---|---|---|---|
| `restart.toml` | Seeds | 7373, 8115, 9608 | 22863, 19723, 25038 |
| | Served after, s (3) | 2.43, **3.10**, **3.001** | 2.47, 2.34, 2.73 |
| | p99 afterwards, ms (2) | 0.81, 0.85, 0.92 | 0.65, 0.58, 0.63 |
| `failover.toml` | Seeds | 6635, 3764, 9961 | 25869, 4999, 16015 |
| | Served after, s (10) | 7.4, 8.8, 8.0 | 7.0, 6.4, 6.8 |
| | p99 of those that stay put, ms (5) | 4.2, **5.3**, **5.3** | 1.9, 1.1, 1.8 |
| | p99 of those that are moved, ms (5) | 0.8, 0.9, 1.5 | 0.6, **25.6**, 0.5 |
| `stampede.toml` | Seeds | 9972, 2833, 2142 | |
| | The neighbours' p99, ms (2) | 0.57, 0.68, 0.50 | |

So the restart has no margin on the AMD machines, and the failover had yet to pass three times in a row anywhere. In the run with 25.6 ms, the longest
wait was 189 ms, as before the second warming, so that may have come too late.

Twelve later runs of the move alone did not show it again. Their slow reads, of up to 55 ms, all waited for the writer to send its log again, and none for the store. A flush by age between the
warming and the attach would leave a cold layer, and should hit one of the three busiest tenants in about one run in forty. That is a guess.

On an AMD machine at `a3e1fb2`, these three passed every bound in three runs of three:

| Workload | Seeds | Figures |
|---|---|---|
| `thrash.toml` | 3858, 5524, 4287 | Remote share 0.17 each; p99 64, 64, 65 ms; fetched 616, 624, 631 MB; memory 509, 492, 490 MB |
| `outage.toml` | 7807, 4755, 730 | Local p99 0.43, 0.44, 0.43 ms; remote p99 once healed 1.4, 15.7, 1.6 ms; memory 1,924, 1,899, 1,919 MB |
| `stampede.toml` | 7410, 6083, 8023 | 12 requests each; served after 0.35, 0.40, 0.37 s; the neighbours' p99 0.70, 0.62, 0.64 ms |

## At `34f0098`

No answer was wrong and no read failed. In the third AMD run the cores waited for their host for 1,075 s, with two other workloads.

| Workload | Figure (bound) | Intel | AMD |
|---|---|---|---|
| `failover.toml` | Seeds | 19994, 821, 11614 | 30278, 10590, 10313 |
| | Served after, s (10) | 7.7, 7.4, 7.7 | 7.1, 7.9, 8.5 |
| | p99 of those that stay put, ms (5) | 3.0, 2.6, 3.6 | 3.0, 3.3, **46** |
| | p99 of those that are moved, ms (5) | 0.7, 0.8, 0.8 | 0.6, **6.4, 16** |
| | p99 afterwards, ms (5) | 0.36, 0.35, 0.35 | 0.39, 0.47, **1,193** |
| `fleet.toml` | Seeds | 18791, 12427, 6460 | |
| | Served after, s | 5.8, 6.4, 6.2 | |
| | Calm p99, ms | 0.68, 0.42, 0.95 | |
| `restart.toml` | Seeds | 19115, 4417, 27092 | |
| | Served after, s (3) | 2.56, 2.44, 2.63 | |
| `stampede.toml` | Seed 18042: requests, and the neighbours' p99, ms (2) | 12, 0.66 | |

All the Intel runs passed every bound. So did two runs of `failover.toml` on an AMD machine at `a5aa3a8`.

## The tests at full size

Both passed, once each, at `be3fe90` on 16 shared cores with the directory in memory:

```sh
TIDEWELL_TEST_FILES=200000 TIDEWELL_TEST_LAYER_MB=256 \
  cargo test -p tidewell --test scale -- --nocapture a_restart_among five_thousand
```

Among 200,000 files of 4,000 tenants, with temporary files planted and two uploads that landed late, the server listened
after 0.41 s and was ready after 0.64 s and 8,008 requests. It opened no layer to get there, and fetched none.
Under 5,000 readers and 249 attempts at eviction, the store saw one request for the layer's table and one for its body.
