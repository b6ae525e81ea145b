# Failover, leaders and old records

All figures are from release builds on a 32-core VM that was shared, at load averages of 35 to 230.
Each is one run.

## When is a server dead?

A failover makes writers send their log again and makes reads cold, so a wrong one is costly, and a
hundred at once is an outage. But a dead server has 10 s in all, detection included.

**Three signs.** Heartbeats alone miss a server that can call out and cannot be called, and one that has
lost the store. So the controller also asks each server every second, and heartbeats say whether the
store answers. Heartbeats have a thread of their own. The question does not, so a server that is only
unreachable is given twice as long.

**Witnesses, in place of special cases.** A restart of the controller, a pause of it, a cut that ends
unevenly and an outage of the store all look like many deaths. One rule covers them: a server has failed
only if others were well for all of the 4.5 s that it was not. There must be as many of those as there
are servers in doubt, or a controller that is cut off with one server would give it everything. That alone
would leave two killed servers of three waiting for an operator, so a refused connection counts as proof of
death: the network evidently works.

An idle server cannot be a witness for the store, since it would not notice an outage. So while one server
has lost the store, the others are asked to try it, and only those that succeed count.

**A full link is not a death.** On separate machines, running servers were failed over as silent. We took it
that heartbeats had starved for a processor. They had not: in the slow ones that we read, gathering took
12 ms at most. The machine's queue for sending had overflowed and dropped about 7,000 packets a second, so
a heartbeat took up to 2 s. Then it was given up, and the next went to another controller, which takes a new
connection and a redirect. Now heartbeats go straight to the leader, and a server that has answered a
question late keeps its tenants for 9 s from then, unless its connections are refused. Marking heartbeats
as urgent was not tried, since the HTTP client cannot.

**The fourth sign is the clients'.** Nothing that the controller can see shows a server that is cut off from
clients alone. So a client that looks up a route names the owners that it cannot reach. That is a stranger's
word, and the client may be the one that is cut off. It counts only against the owner of a tenant that it
may read, only while that server's heartbeats say that no client at all has come, and only if another
server does have clients. Inferring it from repeated lookups would have needed no change to clients, but
a monitor that polls routes would then empty any idle server. Even so, one token to read could empty a quiet server, so
[a report now needs confirming](clients-reports.md).

**Load** is one number for each tenant: its shares of a server's design limits, added up. Each thread
counts reads by itself and books 61 at a time to one tenant, so no cache line is shared on each read.

## etcd without protoc

`etcd-client` needs `protoc` to build, and the demo may need only Rust and a C compiler. A Cargo feature
would have made two binaries, and generating the calls would have added `tonic` and `protox`. Neither was
tried: etcd has a JSON gateway, and the controller needs five calls. What that costs is in the table.

A save is never sent again, because the first try could land after a later save. Any failure ends the
term. A former leader's saves are refused by etcd, but that is not enough: woken from a pause, it would
deny tenants that its successor had made. So it also answers nothing once its lease may have run out.

## How it grows

`crates/tidewell/examples/growth.rs`: 40,000 tenants with no data, three controllers, three members of
etcd, a store that takes 20 ms, and no load. The load average was above 100 throughout.

| Servers | 10 | 30 | 100 |
|---|---|---|---|
| Creating every tenant, 512 at a time | 21.2 s | 21.5 s | 23.5 s |
| The idle leader, in cores | 0.014 | 0.017 | 0.048 |
| Its peak memory | 122 MB | 157 MB | 101 MB |
| From killing a server until all its tenants answer | 6.0 s | 4.6 s | 4.7 s |
| From killing the leader until a create works | 7.6 s | 7.0 s | 7.8 s |
| … and until every record is checked against its index | 9.0 s | 7.1 s | 7.8 s |
| Tenants that the change of leader moved | 0 | 0 | 0 |

Only the idle cost grows with the servers. Of a change of leader, 3 s are the lease. The rest was not
taken apart; it includes loading the records and listing the bucket.

At `34f0098`, where an attach [waits for a heartbeat](bugs/README.md#an-attach-that-outlived-its-leader), one run with 100 servers on a calm machine created them all in 10.7 s. The idle leader
took 0.027 cores, the failover 4.6 s, and the change of leader 7.2 s.

## Old records

A controller cannot tell that its records were rolled back, so every new leader behaves as if they were.
Servers register again with what they hold, and one lists `indexes/`. A tombstone is smaller than any
root, so the listing tells them apart without a read. Until then no name is denied.

Two things could go wrong that the fence does not stop.

- **An old deletion.** The record says "deleting", the name has been created again since, and the
  tombstone is refused as too low. Jumping past the stored generation, as attaches do, would bury the new
  tenant. Restarts raised that generation blindly too. Now the record says which incarnation it means, and
  the generation rises only to pass that one. Purges need no generation at all: the index says what is dead.
  That was not enough, and [a deletion is no longer saved at all](exact-deletion.md).
- **An old owner.** A reader with only a position asks the controller whether the server that answered is
  the owner. Old records and a replaced owner agreed, and the history check caught three reads with wrong
  bytes. Now a route is `unconfirmed` until its server has read the index in this term. Having the server
  read the index for each such read would be simpler, but would stop those reads in every outage of the store.

Recorded histories later found three more, none with a wrong byte. A record of an unfinished create denied
a tenant that had been made since. A record of a living tenant that had been deleted since made a create
fail for good. And a client took a route to an *earlier* tenant of the name for proof that its own was
gone, and stopped its writer. Unchecked records now deny nothing, and clients order routes by incarnation first.
Our first mend let a new handle tell an unconfirmed route without binding to it, and the history check caught
it reading the next tenant of the name. A handle now waits with its first route until the controller is sure.

## What went wrong

**A client waited on a frozen leader until its deadline.** It checked on a long call by asking who leads.
If the call was redirected just before the election, the new leader answered the check while the old one
held the call. The race had been thought too narrow to matter; the first test hit it three times of three.
Now the client checks on the very controller that has the call.

**Retries kept a server from recovering.** In `failover.toml` the busiest tenant's log fell behind, its
reads filled the server's room for waiting, and the rest were refused and retried: 500,000 to 1,000,000
retries a second, for 30 s after the failover and until the run ended. That tenant's log never caught up.
Now only a few of a tenant's reads are retried at once, and more as they succeed. The next run had 14,000 to 40,000
retries a second in that stretch, but it proves little, because the load tool itself was 15 s behind.

## At full rates

One run each at `00c2ad1`, on an idle machine with 32 cores. No read failed and no byte was wrong.

| Workload | Every tenant served after | Verdict |
|---|---|---|
| `fleet.toml`, seed 4038 | 7.7 s | Passed, with a calm p99 of 0.97 ms. |
| `failover.toml`, seed 972 | 8.8 s | Missed one bound: the tenants that stay put had a p99 of 11.2 ms against 5 while their server took over others. |

Later runs of `failover.toml` on such a machine were worse, and **it still misses two bounds**:

| Change | Every tenant served after | p99 of those that stay put |
|---|---|---|
| Before any of these | 13.7 s | 52 ms |
| The cache and the log share memory; a lost tenant's reads are woken a few at a time | 10.5 s | 16 ms |
| The tenants of a lost server take turns at it (busy host; 55 reads failed) | 13.1 s | 80 ms |
| The same, with background threads at idle priority (busy host; not kept) | 15.0 s | 6.3 ms |
| The last room for waiting reads goes to those who hold least | 11.0 s | 21 ms |

Each is one run, so they rank nothing. They do show two causes. For 3 s a survivor's background threads take up to
two of its four cores, its readers wait for a core about as long as they run, and its own tenants' log falls over
100 ms behind. Idle priority cured both and starved the takeover. And before any tenant has moved, the load tool
itself sends 5 to 11 ms late. We blamed retries and cut them to a third, which did not help. One run did not have
that lateness, and we suspect the tool's huge pages as its backlog grows, but have not shown it.

On a shared machine neither had passed. In four runs of `failover.toml`, the load
tool was short of a processor: 0.4 to 15 s behind before any fault, and seconds behind after it. The one
run of `fleet.toml` was failing reads before its fault too. No run whose report was read had a wrong byte.

| Workload | Rates | Load average | Every tenant served after | Failed reads |
|---|---|---|---|---|
| `failover.toml`, pinned, with a window of retries that doubled | 30% | 75 to 190 | 20.7 s | 327,102 |
| the same, not pinned | 20% | 195 | 12.1 s | 4,989 |
| `failover.toml`, not pinned, with one that grows fourfold | 25% | 87 | 6.4 s | 0 |
| `fleet.toml`, likewise | 5% | 80 | 6.1 s | 0 |

The reads that failed in the second row were the oldest, and seem not to have reached the window in time.
That is why it now grows faster, though the lighter machine may explain the third row as well.

## Three runs of each, with threads tied to cores

At `49cacf7`, on otherwise idle machines of 32 AMD EPYC cores. Tying readers and the log to their own cores
([peak.md](peak.md)) came between these and the runs above. No answer was wrong.

| Workload, seed | Verdict | Served after | p99 of those that stay put, or when calm | Failed reads | The tool's lateness, p99 |
|---|---|---|---|---|---|
| `failover.toml`, 4706 | Passed | 8.1 s | 2.2 ms | 0 | 0.17 ms |
| 8364 | **Missed** | 8.8 s | **25 ms** | **58** | 3.7 ms |
| 2917 | Passed | 8.0 s | 2.1 ms | 0 | 0.19 ms |
| `fleet.toml`, 2810 | Passed | 6.4 s | 0.66 ms | 0 | 0.28 ms |
| 2790 | Passed | 7.8 s | 0.77 ms | 0 | 4.3 ms |
| 8794 | Passed | 6.9 s | 0.54 ms | 0 | 0.28 ms |

The two runs in which the tool was late were the first two on a newly started virtual machine, whose memory had never
been touched. That may be the whole of the 25 ms, but we have not shown it, nor why 58 reads took 15 s.

## What disturbs those that stay put

These are single runs on a shared machine whose free memory the host had taken back, which makes page faults slow.

| Change | p99 of those that stay put | Of their log's lateness | Served after |
|---|---|---|---|
| None | 14.6 ms | 134 ms | 7.5 s |
| Reads that have waited get slices of time ([restart.md](restart.md)) | 14.2 and 11.3 ms | 197 and 168 ms | 6.9 and 7.6 s |
| Long appends have their own connections, and descriptors their room | 5.9 ms | 84 ms | 6.6 s |
| With other work on the server, at `be3fe90` | 2.8 ms | | 6.2 s |

**Their log queued behind the log that was being sent again.** We blamed the survivor's lock on its tenants, but a trace of its sleeps
gave that 26 ms in all, and showed the thread for log idle for up to 50 ms at a time. The queue was in the client, where
appends of megabytes filled every connection. Those over 256 KiB now go apart. The same trace had a reader asleep for 29 ms in `open`.
We take that for the kernel growing the table of descriptors, which a server now has done at its start.

**The tool's 5 ms are its huge pages.** While reads pile up, its threads spend an eighth of their time clearing them. Where memory
had been touched before, it was 0.15 ms late in those seconds.

**The oldest reads could be served last.** A read that overtook its tenant's window and failed again went to the back of the queue, and
the oldest overtook first. The queue is now in order of deadline. That could explain the 58 reads that failed, but we never saw it happen again.

**A move's first reads waited for the store.** The target was warmed before the owner flushed, so it lacked the one layer that nearly every
page needed. That was 0.8 to 0.9% of the group's reads, against a bound on the p99, and one recorded run missed it. The target
is now warmed again after the flush, for a second at most. The longest wait fell from over 100 ms to under 50.

**Still open:** as the backlog clears, the tool's threads stall, for up to 16 ms on a quiet host and 290 on a busy one. We have not found out whether that is
the client library or the allocator. [The recorded runs](recovery-runs.md) have not passed three times of three.
