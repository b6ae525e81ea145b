# Where the time of a takeover goes

All figures are single runs on AMD EPYC, with a store whose median latency is 20 ms.

## The problem

`crash-at-peak.toml` took 2.45 s at 0.7 of its rates on Zen 5, against a bound of 1.5 s. The other failover workloads missed their bounds too.
We sampled a survivor's metrics four times a second, and noted when each tenant first answered.

| Seconds after the kill | What happens |
|---|---|
| 0.2 to 0.3 | The kernel has freed the process's memory, and closes its sockets. The leader revokes its leases. |
| 0.55 to 0.65 | The verdict |
| 1.0 | The tenants are attached, and their writers are resending log. |
| 1.15 to 1.3 | The tenants open. |
| from then on | Their reads began, all at once and all cold. |

The first four rows follow from the lease and from the time that a supervisor has for a restart. Only the last could be shortened safely.

## The changes

| Change | Why | Its own gain |
|---|---|---|
| The pages of waiting reads are *preloaded* before their tenant opens. | The survivors were half idle until then. | On Zen 5, the crash at 0.7 went from 2.45 to 1.59 s, and `restart.toml` from 3.2 to 1.9 s. The earlier figures are of older commits. |
| Tenants without a standby are shared out evenly by number. | Prices go by load, so one survivor got 4 large tenants, and the other two got 1,006 cold ones. | With the next row, at the full rates on Zen 3: the median tenant from 1.64 to 1.29 s, and the 99th percentile from 2.34 to 1.45 s |
| A tenant's first page is preloaded alone, in a queue of its own. | Up to 24 reads of one tenant held places while they waited for the same files. | Not measured apart. `restart.toml` on Zen 3 went from 3.0 to 2.4 s, beside changes to the engine. |
| Certificates use P-256. | The library's default is P-384, which took a fifth of the clients' time in the 6 s after a crash. | With the next row, the longest wait in `tls-clients.toml` went from 4.6 to 2.9 s. |
| The load tool gives TLS clients more threads. | Two threads made the handshakes of 4,400 clients, and were 3 s behind. | This corrects the measurement, and gains the product nothing. The tool's own probes then took 2.9 s, and not 1.8 s. |

Preloading builds a page and throws it away, so no rule of the lease changed. Running the real read and holding its answer was not built:
at 10 KB a page, the backlog of one second would not fit the budget for reads in progress.

## Results

These are at the full rates, on 32 cores of Zen 3. No read failed.

| Workload | First tenant, s | 99% of them | Last | Goal |
|---|--:|--:|--:|--:|
| `crash-at-peak.toml` | 1.16 | 1.45 | **2.98** | 1.5 |
| `freeze-at-peak.toml` | 1.65 | 2.26 | **2.74** | 2.5 |
| `leader-lost.toml` | 3.66 | 3.75 | **4.01** | 3.5 |
| `zone-lost.toml`, with preloading alone | 1.61 | 2.24 | 2.35 | 3 |
| `tls-clients.toml` | 1.30 | 2.92 | 2.93 | 3 |
| `restart.toml` | 1.79 | 2.16 | 2.37 | 3 |
| `hundred-servers.toml` | 1.11 | 1.74 | 1.79 | 3 |

## What remains

- We did not record which tenant is last after a crash. We believe that it is the busiest, whose writer resends its log one append at a time.
- The survivors' own tenants have a p99 of 8 to 11 ms in the crash, and 7 to 101 ms in the freeze. The bound is 5 ms.
- In `leader-lost.toml`, no controller led for 2.6 s. A shorter `--lease-seconds` needs an etcd with a shorter election timeout.

## A wrong guess

We took the clients of `tls-clients.toml` to be busy with reconnecting to the dead server. The profile showed signatures and sends.
