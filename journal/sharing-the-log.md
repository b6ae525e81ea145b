# Sharing the memory for log in an outage

## The problem

A tenant could hold `free² / limit` of the memory for log, and that memory was 60% of what the log and
the cache share. So a lone writer stopped at 38% of it. `outage.toml` needs an estimated 1,350 MB of a
server of 2,000, of which its busiest tenant has a sixth, and the limit was 876 MB.

## The options

Log cannot be taken back while the store is down. So a share that is fair now can starve modest tenants a
minute later, and true max-min shares do not exist. The first two rows were only calculated.

| A tenant may hold | One bulk writer stops at | Four | Forty | Verdict |
|---|--:|--:|--:|---|
| Anything, up to a reserve of an eighth | 87% | 87% | 87% | The modest tenants of `bulk-outage.toml` need more than that eighth. |
| As much as is free | 50% | 80% | 98% | Many bulk writers leave nothing. |
| **As much as is free, and `free² / limit` in the last eighth** | **50%** | **80%** | **87%** | Built. Outside that eighth it is the rule of `Pool`. |

Layers that wait for the store may now raise the limit to all but 100 MB of what is shared. Memtables
keep their 60%, so a server that lacks cores does not lose more of its cache than before.

## Results

These ran once, side by side on eight AMD EPYC cores each and on one disk, so their p99s mean little.

| Workload | Result |
|---|---|
| `outage.toml` | No read failed, and the peak was 1,884 MB. **It still misses its p99** (805 ms against 2): 24 of its 200 tenants were slowed or held in the last seconds of the outage, with 1,206 MB of log. |
| `bulk-outage.toml` | No modest tenant's log was later than 49 ms, and the bulk writers delivered all of theirs. The p99 missed in the throttled phase (5.4 ms against 3). |
| `memory-500.toml` | It passed, at a peak of 441 MB, with a new compaction planner and disk queue too. |

`bulk-outage.toml` showed two more faults. Their fixes have not been timed.

- **A storm of retries.** While the store took 300 requests a second it was sent 20,000, which took 2.8
  cores. Each answer ended an outage and woke every request that was backing off. Now only an outage that
  ends 2 s or more after the one before does that.
- **The cache made way for free memory.** Uploaded layers left over 1 GB free in the heap while new
  memtables took chunks, so the cache fell from 1,355 to 514 MB. That much is now trimmed at once.

## What is left

`outage.toml` needs its busiest tenant's 230 MB free beside the log, and the server has no such room.
Encoding the open memtables during an outage would save an estimated 100 MB.
