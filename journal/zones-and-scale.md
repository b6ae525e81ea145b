# Zones, sizes, standbys and 100 servers

All figures are single runs on one AMD EPYC (Zen 5), with a store whose median latency is 20 ms.

## Placement

All servers were taken to be alike, and a tenant's weight was one number. A fill took the heaviest tenants first, so a rolling
restart turned a spread of 3/3/3 busy tenants into 0/0/9, with equal weights. Commits were not weighed at all.

| Option | Verdict |
|---|---|
| One number, divided by a server's size | Not built. Idle tenants would still stand in for busy ones, and no one size describes a server with many cores and a small disk. |
| Cores, memory and cache apart, each with a price that is its share in use | Chosen. One rule serves creation, failover, standbys, drains and rebalancing. The spread stays 3/3/3 in the tests, among 3 to 200 tenants a server. Nine SQLite writers on real processes went from 2/3/4 to 3/3/3. |

The leader counts commits from the receipts that it gets anyway. Standbys are not saved, since a new leader can adopt them from the
servers, and saving them would write a record whenever a load changed.

Two first guesses failed in the tests. An idle tenant cost 200 µs a second, so 300 of them looked like three busy ones, and a fill ended
at 5/2/2. It now costs 20 µs, and only a tenant's traffic counts towards preferring its standby. And standbys were replaced for a gap of 30%, which
wavering loads on nearly idle servers reach. The gap must now be half a core as well.

Rebalancing also passed tenants to and fro when a gap in one resource nearly cancelled a gap in another. In a model of 20 clusters
whose loads wavered by 10%, it made 201 moves in the second half hour. A tenant must now cost a tenth less on its new server, which leaves 25.
A fifth left 6, but stopped a new server at 86 of its 100 tenants, and not at 94.

## Losing a zone

Silence got one early verdict a minute, so a zone's second server waited 4.5 s. The servers of a zone that fall silent within 2 s now
share a verdict. Counting servers as witnesses was wrong both ways when one zone had most of them: that zone could not be failed over,
and a controller that was cut off inside it failed all the others over. Among three zones or more, each now has the same say.
That must be exact: rounding the shares of 17 servers let a controller that saw only one of three zones fail another over.

## What grew faster than the work

| What | How we knew | Change |
|---|---|---|
| A wave of registrations | After 40 servers with 62,000 tenants restarted together on a busy machine, 9 had been admitted two minutes later. We infer that each gave up after 3 s, and that its next attempt repeated the work. | Eight are taken at a time, and a review looks at 8,192 names. |
| A failover attached all tenants at once. | 5,000 attaches on 99 servers left the emulator with 10,677 descriptors, and the machine's queues of connections overflowed 2,850 times. With 400,000 tenants the attaches took about 3.5 s. | Active tenants go first, and idle ones follow in steps. The emulator and the controller size their tables of descriptors at the start. |
| A listing of all tenants held up every heartbeat. | By reading | It goes in pages of 2,000. |
| The leader could keep 256 connections to each server. | By reading | Its lanes narrow as the cluster grows. |
| Creations ran at 1,700 a second. | A profile showed wake-ups, and four rankings of all servers, under the leader's lock. | One ranking, and wake-ups after the lock |

These changes were not measured one by one.

## Results

The first four workloads shared 24 cores with the setup of the fifth, so their tails say little. No read failed in those four, and none was wrong.
Standbys were chosen, but cached nothing yet.

| Workload | Result | Goal |
|---|---|---|
| `zone-lost.toml` | Both servers were failed over in one verdict, and all tenants were served after 3.5 s. | 3 s |
| `leader-lost.toml` | Another controller led after 2.1 s, the verdict came 0.3 s later, and all were served after 4.3 s. | 3.5 s |
| `tls-clients.toml` | The probes were served after 2.9 s, but the 4,000 clients after 7.4 s. The load tool itself was 6 s behind. | 3 s |
| `rolling-restart.toml` | It passed. No tenant went unanswered for more than 61 ms. | 100 ms |
| `hundred-servers.toml` | With 400,000 tenants the leader took 0.27 cores in one run, and 730 MB in another. After the crash it moved the active tenants 0.3 s after its suspicion, and the last idle ones 1.2 s later. | 1 core, and 3 s |

**The time to serve at that size is unknown,** because no run gave a report. The audit restarts all 100 servers at once, and only 42
registrations had been answered 90 s later. So taking eight at a time was not enough, and
[has been replaced](bugs/repeated-registrations-never-ended.md). An earlier run with 100 servers and only 5,200 tenants served the 5,000 of a lost server after 2.7 s.

## The question for separate machines

Do these times hold, with no false failover, for ten loaded servers in three zones, with real delay and loss between the zones and
a real power cut? One machine cannot say. Its servers fall silent at the same instant, whereas the rule above needs them to do so
within 2 s. No heartbeat is lost here, whereas a gap of 0.5 s makes a server unsteady, and too few steady servers turn a verdict of
1.25 s into one of 4.5 s. And no run here loses etcd's own leader with the zone. The smallest cluster that answers it has ten servers, a
controller with a member of etcd in each zone, one store, and a load host in each of two zones, with the independent checker on one of those.

`hosts-in-zones.toml` is the workload for it, from four load hosts, and has never been run. [A larger run](ten-servers-in-zones.md),
without packet loss, had no false failover but missed these times.
[Later runs on one machine](takeover-timeline.md#results) replace the results above.
