# Resending sooner

All figures are single runs. *Xeon* means 20 cores of a virtual machine whose other cores were busy, with servers of four cores,
their directories in memory, and the phases cut short. *EPYC* means 32 idle cores and the unchanged workload.

## The problem

With the page table, `crash-at-peak.toml` still took 3.02 s on EPYC, against a bound of 1.5 s. A trace of every writer and a profile in
steps of 0.1 s showed where the time went. This is Xeon at 0.7 of the rates, with 1.3 cores withheld by the host.

| Seconds after the kill | |
|---|---|
| 0.27 | The kernel has freed the process's memory, and its port refuses connections. |
| 0.58 | The verdict |
| 0.69 to 1.19 | The tenants are attached, and their writers begin to resend 480 MB. |
| 1.16 | They open. |
| 1.31; 1.60; 2.02 | Half of them have answered; 99%; the last, which had 55 MB to resend |

Each survivor's two cores for the log were full from the verdict on. Ingest took 0.85 of a core, and 3 ms for each resent MB. Attaches and downloads
took the rest. So the time is that of the work, and neither round trips nor the lease decide it. Only 630 of the 1,010 writers resent before their owner opened.

## The changes

| Change | Why | Its own effect |
|---|---|---|
| A writer with nothing new to send resends early too. | Only its task for appends did that, and it slept until the next entry. The other task polled meanwhile. | 957 writers began early, against 571. |
| Two early appends are in flight, and the server lets one wait for the one before it. | The client's copies take about as long as the server's insertion. Short appends were already pipelined, but one that overtook another ended the early resending. | With the row above, 955 had finished when their owner opened, against 327. |

Those counts are from the first pair of runs below, in which the new build also had less to resend.

## Resending less lost

Busy tenants are [flushed early](fewer-misses.md), by size times age, while the cache is short. `1bc468c7` did that always, so that a tenant with `r` MB/s has at most
`√(32r)` MB to resend, and not 64. The right column has the changes above too. The host withheld 0.01 cores or less, and the directories were on a disk.

| | Before | Always early |
|---|--:|--:|
| **Xeon, at 0.6 of the rates:** MB resent | 409 | 188 |
| The last tenant answers, s | 1.25 | 1.22 |
| p99 of the 8 s after the crash, s | 1.07 | **3.03** |
| Deltas of the deepest tenant | 3 | 8 |
| Misses that the survivors refused | 0 | 38,728 |
| PUTs; MB downloaded | 3,711; 2,716 | 4,075; 3,119 |
| **EPYC:** the last tenant answers, s | 3.02 | 2.25 |
| p99 of the 8 s after the crash, s | 2.20 | **5.80** |
| The worst p99 of the survivors' own tenants, ms | 3.3 | **127** |
| PUTs; MB downloaded | 5,460; 5,715 | 6,488; 6,961 |

A tenant's first answer comes sooner, but its backlog drains later. A new owner has no tails, so each miss reads every delta that has changed its page, and the disk overflows.
WAL that is resent lands in memory, and so spares those reads. [An earlier run](early-failover.md#wrong-guesses) had suggested this, and we took it to have ended with the standbys.
The change was reverted. The other changes have not run at the full rates without it.

A server whose cache is short has those deltas anyway, and no workload crashes one. The cure to try is to load the tails before the tenant opens: preloads do not pay for that load today.
Flushing early may then win.

## Other cores gained nothing

`c1a925c5` inserted long early appends on a pool of low priority, on the read threads' cores. On EPYC, with the early flush and one core withheld in both runs, the last tenant answered after
2.69 s with the pool and 2.04 s without. The p99 after the crash was 4.5 and 4.0 s. The unluckiest tenant had 42 MB to resend in the first run and 17 in the second, so this shows only that there is no clear gain.
In the Xeon profile, preloads already took four fifths of those cores. It was reverted.

## Moves

`rolling-restart.toml` allows a tenant 0.1 s without an answer, and had 0.171 s on EPYC. Its reads trail their writer by 0.1 s. They waited for two things:

- **The target lacked the last two layers,** and every read needs their block indexes. It now loads them beside its attach, from the root that the leader passes on,
  while the old owner still answers.
- **The slowest of 600 moves meets the store's tail.** With a median of 20 ms and a p99 of 100, the slowest of 1,200 PUTs takes about 180 ms. Those two PUTs are now hedged, as reads are.
  Rule 3 already let the same bytes be sent twice.

With both, the longest silence was 0.095 s on Xeon, with five cores a server and 2.3 cores withheld. Four were over 0.06 s, and none of those waited for a layer. The two changes were not measured apart.

## A restart in an outage

`restart-in-outage.toml` failed 52 reads on EPYC. The server opened 2.6 s after the store was back, and the backlog then took until its deadlines.
Its first listing had backed off to pauses of 1 to 2 s, and a server that is starting has no other request to notice the end of the outage. It now polls at the outage's pace.
Only a test shows that gain: the workload has not run since.

The backlog itself drains at the load tool's limit: on Xeon, its two reading threads took 130,000 answers a second. That is 15 µs
for each, and no function had more than 6% of it. Most are first touches of a read that has waited for seconds. So the client library was left as it is.

## A lost leader

A follower waits for one lease after its challenge, and also waited for etcd to drop the key. etcd looks for expired leases only twice a second.
The follower now revokes that lease itself. Safety never rested on the key. `leader-lost.toml` has not run since.

## Not built

- **An earlier verdict.** The 0.3 s after the first refusal are promised to a supervisor that restarts the server.
- **A quicker exit.** The kernel closes a process's sockets only after it has freed its memory, which took 0.22 s for pages of 4 KiB. A second process that
  shares the address space would put that off, but a successor could then start while the memory is still taken.
