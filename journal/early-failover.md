# Failing over early

## The problem

The leader waited 4.5 s before it failed a server over, and only then began the wait of 0.85 s for its revocation.
An idle failover took 5.5 s. When each of 4,000 tenants had a TLS client of its own, their lookups starved the
heartbeats: hardly a read was back after 50 s, and sound servers were failed over too.

All figures are single runs on a shared AMD EPYC, with a store whose median latency is 20 ms.

## What was built

| Change | Why this way | Its own gain |
|---|---|---|
| A suspect is revoked ahead of its verdict. | The model of the leases already let a leader revoke and withdraw at any time, so no rule changed. | The wait overlaps 0.3 s of a crash's detection, and 0.5 s of a freeze's. |
| Verdicts after 0.3 s of refusals, or 1.25 s of silence | See the guards below. | 4.05 s and 3.25 s, on the tests' clock |
| A late heartbeat causes a probe. | A probe that hangs until the kernel closes the socket *is* the broken connection, so no connection has to be watched. | None by itself. A large process takes longer to die than its heartbeat takes to be late. |
| Clients have other threads than servers, on one port. | A second port would have needed a flag and a firewall rule in every cluster. A connection moves between runtimes by its last request. | Not measured apart from the next row |
| One tenant's lookup is held until its route changes. | Holding a whole batch would block the lookups that join it later. A client of many tenants is one client, and may poll. | With the row above, from over 50 s to 1.9 s |
| Attaches go in batches of 128, with their outcomes. | A batch without outcomes would hide a refusal for lack of room, and the second attempt may take the last of it. | Not measured |
| An overdue ping has the route checked. | A writer used to wait 2 s for its connection to be given up. | Not measured |
| `--lease-seconds` is 2. | It is the least that etcd grants with its default election timeout. | 1 s when the leader dies |
| A new owner takes resent log before it opens. | It acknowledges with a retryable refusal, since marks would be an answer (S1). | On one survivor, reads waited for log for 245 s in all, where they had waited 4,279 s. **The last tenant answered no sooner.** |

An early verdict needs most other servers to be *steady*. That one test covers a leader that was held up or cut off, and a
cluster that starts unevenly. Silence must also be sudden and complete, which overload is not. Three servers, the store and the
load tool shared two cores at a low priority, under 150,000 reads a second for 40 s. Reads failed, and no server was suspected.

## Results

`cluster::recovery` gives each tenant a TLS client, on four servers and three controllers. The tenants are empty.

| Case | Tenants | Last answer |
|---|--:|--:|
| A crash | 200; 4,000 | 1.0 s; 1.9 s |
| A freeze | 200 | 1.6 s |
| The leader and a server are killed. | 200 | 3.0 s |
| Eight planned moves | 1 | The longest read took 8 ms. |

**Under load the goals are missed.** The first four rows below have half the workload's rates and three cores for each server,
because the full size left the load tool 3 s behind on 24 cores. The engine changed between the second row and the third.

| Workload | Served, s | Goal | Failed reads | p99 of the survivors' own tenants, ms |
|---|--:|--:|--:|--:|
| `crash-at-peak.toml`, without early log | 2.5 | 1.5 | 0 | 77 to 163 |
| The same with `--max-undurable-mb 200` | 4.3 | 1.5 | 0 | 746 to 1,476 |
| `crash-at-peak.toml` | 2.8 | 1.5 | 0 | 139 to 298 |
| `freeze-at-peak.toml` | 3.1 | 2.5 | 0 | 44 to 100 |
| `restart.toml`, at full size | 5.3 | 3 | 0 | |

After a loss the survivors download 1.4 GB in two seconds on nearly all their cores, and a read that needs the store waits 0.4 to
0.8 s on average. After a restart every tenant is attached within 2 s, and the rest is a backlog of 100,000 reads of the disk a second.

## Wrong guesses

- **That less undurable log would shorten a failover.** It made it longer. We believe that small flushes leave more deltas for a cold read.
- **That resent log was the bottleneck.** It only hid the wait for the store, which grew when the log came early.
- **That the controller's 2,560 connections were too few.** Held lookups may take half of them, and 4,000 clients got through.

## Not built

- Reads that begin before the owner opens, and an order for the backlog that protects the survivors' own tenants. Most of
  what remains is the cold start, which a standby would remove.
- Attaching while a restart lists its directory. The disk's backlog could begin no sooner.
