# 40,000 tenants on ten servers in three zones

The [last runs on separate machines](separate-machines.md) had 4,100 tenants, no zones and no TLS. Since then the
engine, the index, the failover and the planned move have been rebuilt, and the disk has gained spill logs and reused files.

**No answer was wrong, and nothing durable was lost. Ten servers scaled in step with one. But failovers missed their bounds, and
the loss of a zone failed reads for 45 to 70 s.** The runs also found [a collapse of the leader](bugs/probes-kept-a-busy-leader-busy.md), which is fixed.

## The question

Do 40,000 tenants on ten servers in three zones, with etcd and TLS, scale in step with one server? And do they keep
every promise through a power loss, a one-way partition, the loss of a zone and a rolling restart?

One machine cannot say, for three reasons:

- Ten busy servers and their clients do not fit its 32 cores.
- A killed process closes its sockets and keeps its unsynced writes. A machine that loses power does neither, and no
  test has cut the power of a server that was spilling pages and writing over old files.
- Its servers fall silent at the same instant, and no run on it loses a member of etcd with a zone.
  [That question](zones-and-scale.md#the-question-for-separate-machines) has stayed open.

The smallest cluster that answers it has ten servers, a controller with a member of etcd in each zone, one store, and one
machine for the history check. It also needs a load host for each server, because last time one machine's network
carried about one server's answers.

## Set-up

Twenty-five virtual machines (AMD EPYC, 4 GiB of memory a core, round trips of about 3 ms), with tokens and TLS on every port of Tidewell:

| Machines | Cores | Ran |
|---|---|---|
| 10, in zones of 4, 3 and 3 | 4 | a server each, with `--memory-mb 8000 --disk-mb 7000` |
| 3, one in each zone | 2 | a controller and a member of etcd 3.4.23 each, with default timings |
| 1 | 8 | the emulator, in memory: 20 ms median, 100 ms p99, 90 MB/s a request |
| 10 | 4 | `tidewell bench --url`, each with 4,000 tenants of 16 pages, spread over all servers |
| 1 | 4 | the [history check](../testing/history-check/README.md#checking-a-running-cluster) |

The lone servers and the run with twelve power cuts had `5ccf073b`. The other runs had `c058bbc3` with the fix that is now `bb9cd246`, and none has later changes.

**These machines limit every figure.** Their network is a software tunnel, which took up to 1.1 of a server's four cores. The host
withheld 0.3 to 0.7 cores from the mean server, up to 2.2 from one, and at times over 3 from the store. Processors can differ by a
factor of two between machines. Each figure is of one run, and none says what 16 cores on a real network do.

In all, the load tool checked 407 million answers and 920,000 reads of its audits, over 243 million records of WAL. No process panicked.

## Scaling

`hosts-scaling.toml` offers each server 4 MB/s of WAL, and reads that rise every 10 s. The baseline is three separate clusters of one
server, one load host and 4,000 tenants, which ran at the same time.

| Reads offered to each server a second | 20,000 | 40,000 | 60,000 | 80,000 | 120,000 |
|---|--:|--:|--:|--:|--:|
| One server: mean answers a second | 19,952 | 39,710 | 45,001 | 50,794 | 46,494 |
| Ten servers: answers a second | 199,743 | 399,260 | 544,236 | 592,447 | 679,228 |
| One server: p99 of the median host, ms | 10 | 384 | failed reads | failed reads | failed reads |
| Ten servers: the same | 29 | 84 | 555 | 8,032 | 16,347 |
| Ten servers: cores of a server's process; withheld | 0.8; 0.5 | 0.9; 0.6 | 1.1; 0.5 | 1.1; 0.3 | 1.1; 0.3 |

Both sizes keep up with 40,000 a server, and both fail reads from 60,000 on: 14% of the whole run's with one server, and 2% with ten.
**Ten are not really better than linear.** Above 40,000 the load hosts fell seconds behind in sending, while a server's process used about one core.
The three baselines reached 39,000, 50,000 and 72,000. So the servers' own limit was not found. No server was failed over in the overload.
WAL was not raised towards its limit, because all of it passes the one store's tunnel.

## Faults

`hosts-faults.toml` offers 200,000 reads a second and 20 MB/s of WAL in all, for 565 s. A fault lasted 17 s, or 32 s for the zone, and then the
servers came back on their old disks and were filled. The bounds were set beforehand, from those of other workloads. The second run added the
history check, whose load and drains made it harder. The table has the longest time, in seconds, that any tenant went unanswered.

| Fault | Bound | The failover began after | First run | Second run |
|---|--:|--:|--:|--:|
| None | 1 | | 0.3 | 0.7 |
| A server loses power, and is silent | 2.5 | 1.3; 1.4 | **3.8** | **5.8** |
| One way: all that a server sends is lost | 10 | 1.3; 1.3 | 5.0 | 7.6 |
| One way: all that is sent to it is lost | 10 | 1.5; 1.4 | 5.1 | 5.1 |
| It loses power, and its machine is back at once | 1.5 | 1.0; 1.2 | **6.9** | **5.9** |
| The worst of the four fills after those | 1 | | **1.6** | **4.4** |
| A zone loses power: four servers, the leader and etcd's leader | 3.5 | 9.9; 10.9 | **45** | **70** |
| Failed reads of 113 million, with a deadline of 30 s | 0 | | **380,276** | **1,436,400** |
| Wrong answers; failures of the audit, which moves all tenants by force | 0 | | 0; 0 | 0; 0 |
| Cores withheld from the mean server | | | 0.3 to 0.6 | 0.4 to 0.7 |

Every failed read followed the loss of the zone. No running server that could be reached was failed over.

The history check (seed 58) found no violation in 2.7 million entries, over 8 million pages, 2,031 generations and 1,331 reads that a replaced owner refused.
After the second run, `tidewell scrub --deep` found all 402,302 layers sound. The first run's scrub was stopped unfinished after 150 s.

### Why the zone took so long

Server 9 was still being filled in the first run, and several servers in the second. The zone had 16,200 and 20,900 tenants.

1. **A new controller led after 5.1 and 6.3 s.** etcd had to elect its own leader first.
2. **Its verdict took another 4.7 s.** It gave no early verdict on servers that it had never heard.
3. **The six survivors then ran out of cores,** with some 3,000 cold tenants each and 10 s of waiting reads. Their machines were saturated for over 30 s, and
   their own tenants went unanswered too. In 10 s of the second run, one attached 2,245 tenants and made 22,000 requests to the store, which took 350 ms on average. Its
   readers took 0.8 cores, and the tunnel 1.1. We did not profile it further.
4. **In the second run, leaders lost their leases four times within 25 s** of the zone's return. Each logged that it was 0.4 to 0.9 s behind, and the one whose
   machine we looked at was saturated. A leader with two cores that it shares with etcd is too small for this.

None of this is fixed. The third step is three quarters of the time or more, and it is the same cost that makes one server's failover take 4 to 7 s:
the verdict is on time, but 4,000 tenants are attached and read cold.

## Rolling restart

`hosts-rolling.toml` has half that load. Each server in turn was drained, stopped, started and filled, and the controllers were not restarted.
**None of 111 million reads failed or was wrong.** The p99 of the worst host was 95 ms, and the longest that a tenant went unanswered was **1.4 s**, against
a bound of 1. The mean server lost 0.5 cores.

A drain took 48 to 68 s, and a fill 52 to 103 s, since the leader makes 64 moves at a time and waits for all of them. Without load each took 40 s. We had allowed too little, so
**only eight servers were restarted under load.** The ninth was drained when the audit began, which therefore could not move tenants to it and **failed**.
Its 199,126 reads were right, but came from owners that it had not replaced.

## Power cuts while the disk is busy

`hosts-power-cuts.toml` ran on three servers with `--memory-mb 1000 --disk-mb 5000`, whose disks were full and limited to 4,500 requests a second and 100 MiB/s.
With `--failover-ms 60000`, a server kept its tenants. Each lost power four times, a minute apart, and was started again on the same disk within a second. In the
minute or so before each cut it had spilled 63 to 151 MB, and written 220 to 400 MB around the disk. Ten of the twelve cuts came within seconds of a spill.

| | With twelve cuts | With none |
|---|--:|--:|
| Wrong answers in 4.5 million reads, and failed reads of 30,000 in the audit | 0, 0 | 0, 0 |
| Failed reads, against a bound of 0 | **203,717** | 0 |
| Longest time that a tenant went unanswered, s | 2.8 | 0.3 |
| Damaged files that were found, dropped and fetched again | 144 | 0 |
| Cores withheld from the mean server | 0.6 | 0.5 |

**The cuts did damage files, and the checksums caught that.** Only the reads of history, in the last 20 s, came upon them. The run without cuts shows that writing
over old files does no such damage by itself. `tidewell scrub --deep` found all 1,710 layers sound after the cuts.

The failed reads were refused as `overloaded` or `unavailable`. A server was offered 5,000 reads a second, so with cold memory it needed more than its disk
gave, and some reads starved for their whole 30 s. Two servers counted as being in a crash loop at the end, so the audit moved only their 48 of the 72 tenants.

A cut here drops unsynced writes, but keeps direct ones and tears no block of 4 KiB, so real hardware can do worse.

## Not tried

- A failover of 40,000 tenants on servers of the intended size, or the loss of a zone that has no leader.
- Clients of single tenants: each load host shares a few connections among its 4,000.
- The store's power, since the emulator was in memory, and packet loss between zones.
