# The baseline

**Commit `0319099`, tagged `baseline`.** It is the first tree on which `peak.toml` ran from start to
finish, with nothing tuned: a work-stealing runtime, a pool of threads for the disk, and a cache of
compressed blocks. (The same server had finished that workload a few commits earlier, while the tool
was still landing.)

**The machine** was an otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB. The server
had 16 cores. `tidewell bench limits` gave:

| Limit | Measured |
|---|---|
| 8 KB answers over loopback, 16 connections | 1,849,000/s; 94 µs for a lone one |
| Random direct reads of 8 KB | 107,900/s; 75 µs for a lone one |
| Sequential direct writes | 2,000 MB/s |

To repeat the runs: `cargo build --release && scripts/workloads peak ceiling peak@0.1 ceiling@0.3`.

## It holds neither workload

No answer was wrong in any run. A p99 is infinite when over 1% of reads failed.

| `peak.toml`, seed | 9209 | 3025 | 2136 | Goal |
|---|---|---|---|---|
| Reads answered in the peak | 1,427,274 | 2,171,598 | 2,263,973 | 8,900,000 |
| Reads failed in the run | 13,970,202 | 12,946,735 | 11,671,188 | 0 |
| p99 in the peak | infinite | infinite | infinite | 1 ms |
| p99 of answered cold reads | 10.0 s | 10.0 s | 10.0 s | 300 ms |
| Log taken from the peak, MB | 10,290 | 10,353 | 9,132 | 14,850 |
| Memory, MB | 10,347 | 10,123 | 10,072 | 8,000 |
| Disk, MB | 15,848 | 15,851 | 15,846 | 16,000 |
| Cores used | 11.6 | 12.0 | 12.3 | |
| The tool's own lateness, p99 | 40.7 s | 16.3 s | 7.1 s | |

The tool at that commit drowned in its client's retries once the server refused reads, so these figures
say that the server collapsed, and little about how far. That was mended afterwards (`a2d14cf`). To
measure the baseline with a later tool, pass its build as `--executable`.

| `ceiling.toml`, seed | 838 | 6933 | 1793 | Goal |
|---|---|---|---|---|
| Reads answered at a million a second | 11,098,776 | 11,915,840 | 7,500,488 | 19,800,000 |
| Reads failed in the run | 8,897,344 | 8,065,016 | 12,496,000 | 0 |
| p99 | infinite | infinite | infinite | 1 ms |
| Cores used | 8.9 | 8.9 | 8.9 | |
| The tool's own lateness, p99 | 0.06 ms | 0.05 ms | 2.4 ms | |

## Rates that it does hold

One run each. It answers every read at these rates, but still not within 1 ms.

| Workload | Reads/s and log | Failed | p50 | p99 | Cold p99 | Cores |
|---|---|---|---|---|---|---|
| `peak.toml` at 0.1, seed 5073 | 30,000 and 50 MB/s | 0 | 0.48 ms | 5.3 ms | 133 ms | 3.1 |
| `ceiling.toml` at 0.3, seed 3959 | 300,000 and 23 MB/s | 0 | 0.32 ms | 15.9 ms | | 4.8 |

[read-path.md](read-path.md) has why it collapsed, and what has been done since.
