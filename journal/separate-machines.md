# Runs on separate machines

On one machine a killed process closes its sockets, the network has no limit, and every server has
been there from the start. These runs were to find what that hides. They found four faults of
recovery, which are fixed, and a collapse under overload, which is the network's. No answer was ever wrong.

## Set-up

Twenty-four separate virtual machines (AMD EPYC, 4 GiB of memory a core, round trips of about 2 ms):

| Machines | Cores | Ran |
|---|---|---|
| 10 | 4 | a server each, with `--memory-mb 8000 --disk-mb 7000` and otherwise its defaults |
| 3 | 2 | a controller and a member of etcd 3.4.23 each, with default timings |
| 1 | 8 | the emulator, in memory: 20 ms median, 100 ms p99, 90 MB/s a request |
| 10 | 4 | `tidewell bench --url`, each with its own `--prefix` and the same `--start-at` |

Their network is a software tunnel that uses each machine's own cores. Plain TCP carried 598 MB/s from
one server's machine to all ten load hosts, and 7,177 MB/s from all ten (335 to 1,161 MB/s a host).
Other tenants of the hardware took from 0 to 2.4 of a machine's 4 cores, changing by the minute. Every
figure is of one run. None says what a 16-core server on a real network does.

## How the tool checks a cluster that it did not start

- **Each host runs the whole workload on its own tenants,** so hosts share nothing but a start time.
- **Recovery is read from the reads,** as the longest time that a tenant went unanswered. The longest
  wait would not do: it is cut off at the deadline, and one slow cold read is no outage.
- **The audit cannot wipe disks.** It takes every tenant to another server without a flush, evicts it
  there, and reads it at the highest position that was ever reported durable.
- Durable reports are not compared with the index at the moment they are made, as they are on one
  machine. That needs the emulator's clock.

## Throughput

All ten hosts read at the tip, one page a request, from 400 tenants of 64 pages a server, beside 2 MB/s
of log a server. The offer rose from 10,000 to 90,000 reads/s a server, by 10,000 every 5 s. The first
round, at 82bb32e, had one controller and no etcd.

| Servers | 1 | 2 | 5 | 10 |
|---|---|---|---|---|
| Answers/s at an offer of 40,000 a server | 40,164 | 79,879 | 193,163 | 373,837 |
| p99 there, of the median host | 54 ms | 123 ms | 170 ms | 54 ms |
| Most answers/s, with waits of seconds | 53,782 | 118,593 | 302,124 | 509,904 |
| That as a share of linear from one server | 100% | 110% | 112% | 95% |
| MB/s that a server then sent | 443 | 494 | 500 | 438 |
| Its busy cores: all, the server's, the tunnel's | 3.3, 1.6, 0.9 | 3.2, 1.5, 0.8 | 3.4, 1.4, 0.8 | 2.7, 1.1, 0.8 |

Ten servers gave 95% of ten times one, but 84% of twice five: the lone server was slower than the mean of five.
**The limit is the network, and the cores that it takes.** A server sent about three quarters of what
plain TCP could, with the tunnel near one whole core and the server itself using under half of
the four. The emulator used at
most 0.3 of its 8 cores; little log was old enough to flush, so this does not test it. With ten servers
one load host, which had lost 2.4 cores to its neighbours, could not take its share, and was replaced
afterwards. Past saturation, with 2, 5 and 10 servers, reads missed their 10 s deadline.

**The second round was much worse,** at f83c507 with the fixes below, and with etcd:

| Servers | 1 | 2 | 5 | 10 |
|---|---|---|---|---|
| Answers/s at an offer of 20,000 a server | 19,982 | 39,966 | 99,678 | 198,650 |
| at 30,000 | 12,266 | 60,044 | 136,564 | 277,313 |
| at 50,000 | 14,296 | 37,406 | 140,643 | 306,286 |

The machines were busier: the lone server lost 0.7 to 1.4 cores, against 0.2 to 0.5 before, and of ten,
three of the four that lost least still sent 400 MB/s. But a server that was short of cores did not level off,
as in the first round. It fell to about half of what it had been doing, its log was 10 to 20 s late, and three
running servers were failed over as silent. We guessed that late log made reads dearer, and so the log later still.

**It was the network.** We repeated the overload with the machines' packets counted. On a server that was
then failed over, the queue for sending began to drop 3,000 to 7,700 packets a second, and what it sent fell
from about 390 MB/s to between 157 and 240. The tunnel takes more than it can carry and TCP sends it again.
Heartbeats were among the losses; [failover.md](failover.md) has the remedy.

**Three more rounds,** back to back on one set of machines, at `d3ae6a4` before it was rebased, which has
that remedy. The offer was 20,000, 30,000, 40,000, 50,000 and 70,000 reads/s a server, for 5 s each.

| Servers | 1 | 2 | 5 | 10 |
|---|---|---|---|---|
| Answers/s at 40,000 a server, worst round | 39,755 | 79,980 | 199,228 | 399,262 |
| p99 there, of the median host | 12 to 24 ms | 14 to 72 ms | 101 to 153 ms | 37 to 49 ms |
| Answers/s at 50,000, first round | 50,019 | 100,242 | 230,732 | 447,098 |
| second round | 50,072 | 99,693 | 227,377 | 455,607 |
| third round | 50,843 | 100,114 | 218,428 | 474,082 |
| That as a share of linear | 100% | 100, 100, 98% | 92, 91, 86% | 89, 91, 93% |
| Answers/s a server at 70,000 | 38,900 to 42,600 | 37,000 to 41,800 | 37,100 to 39,400 | 38,700 to 41,000 |

Up to 40,000 a server, which is 333 MB/s, every size keeps up. At 50,000 one or two servers still do, and among five or ten
some do not, and their reads wait for seconds. A lone server's own limit lies between 50,000 and 70,000, so
those shares flatter: what they show is that the slowest machines are the first to fall.
**The bottleneck is each server's tunnel,** which is one thread and was at 0.73 to 0.85 of a core at 50,000. The server
used 0.9 to 1.2 of its four cores, and the emulator under 0.4 of eight. Past that limit a server loses about a fifth
of its throughput, at any size of cluster. Of 57 million reads, 116,000 missed their deadline in the
overload, none was wrong, and no server was failed over. One was in the two runs just before the remedy, which
went on to 90,000.

## Faults

`bench/workloads/hosts.toml` from each host: 4,100 tenants, 100,000 reads/s and 40 MB/s of log in all,
for 295 s. Each fault hit another server, two seconds into its phase, and lasted 15 s unless the table
says otherwise. The bounds were set before the first run. Tenants are pinned, so a server that has failed
comes back empty, and later victims have up to 620 tenants. The table has the longest time, in seconds,
that any tenant of any host went unanswered, detection included.

| Fault | Bound | First run | Third run | Fourth run |
|---|---|---|---|---|
| None | 10 | 0.3 | 0.3 | 0.3 |
| Power loss, and silence | 10 | 5.5 | 5.6 | 5.3 |
| Power loss, restarted within a second | 3 | **5.5** | 2.3 | 2.5 |
| Partition from all | 10 | **10.2** | 6.3 | 6.1 |
| One way: all that it sends is lost | 10 | **11.3** | 5.2 | 5.3 |
| One way: all that is sent to it is lost | 10 | **47.7** | 8.4 | 5.4 |
| One way: to the controllers only | 10 | **48.4** | 1.6 | 0.6 |
| One way: to the store only | 10 | **39.4** | 1.9 | 0.6 |
| Pause | 10 | **46.4** | 5.7 | 5.8 |
| Power loss, restarted at once with an empty disk | 10 | **never** | 9.5 | 6.4 |
| Power loss of the leading controller's machine | 10 | **80.6** | 1.4 | 0.5 |
| The leader and its member of etcd frozen, and a server's power lost, for 22 s | 20 | not made | 12.9 | 9.8 |
| Reads due | | 29,498,059 | 29,504,754 | 29,501,334 |
| Failed, with a deadline of 30 s | 0 | **1,645,920** | 0 | 0 |
| Wrong | 0 | 0 | 0 | 0 |
| Reads of the audit; of those, failed | 0 | 110,290; 0 | 110,333; 0 | 110,079; 0 |

The first run was at ec98e52, with one controller and no etcd; from the one-way cut inwards on, its
figures are of one collapse and not of each fault. The third was at f83c507 with 2306892, ff77c5c and
abcf6c8, and the fourth at 6ef3627. In the third, a new controller led 3.8 s after the leader's machine
was lost and 6.1 s after the next leader froze, and `tidewell scrub` then found none of 19,488 layers
missing. The second run is void: the emulator's machine and a controller's were lost for good, by no
fault of ours, the first of them after two minutes.

The third and fourth runs met every bound. A server that is cut off only from the controllers or from
the store keeps serving until its tenants have moved, so those faults cost little.

### What failed

1. **A backlog never cleared.** One server took over 458 tenants and stayed overloaded for the three
   minutes that were left, at a fifth of the rate that it could serve. One host alone retried 20,000
   times a second, and log was up to 40 s late. Clients now retry a few of a tenant's reads at a time
   (dacec9a), and log has threads and room of its own (2203063).
2. **A dead server's tenants all went to one survivor,** the one that had just come back empty, since
   each went to the lightest. That took 10 to 11 s where nine survivors took 5.5, and set off the
   collapse above. No survivor now takes more than twice its share (ff77c5c).
3. **A server that was back within a second of a power loss was failed over** as unreachable, 9 s later.
   A machine that loses power closes nothing, so each of the controller's pooled connections could fail
   one probe. Probes now have one connection of their own (2306892).
4. **The tool gave no report without a store,** which is why nothing is known of the second run: its
   audit waited five minutes for each batch of moves. It now gives up at the first (abcf6c8).

### What is slow, or was not tried

- A server that comes back at once with an empty disk keeps its tenants and fetches for all of them
  alone. One read waited 15 s in the third run, and 7 s in the fourth. We took that apart later: with 410 tenants
  it fetched 190 MB and all answered within 2.2 s, and with 580, twice, 370 to 400 MB within 3.2 and 3.8 s. The store's
  machine sent it at most 170 MB/s, with 2,000 packets a second sent again, and 5 to 45 requests ran into
  their 2 s limit. So the time is its one link's. Sharing such a server's tenants out would use the others'
  links too. That is not built.
- With only the way in cut, the failover began after 7.4 s in the third run, against about 4.
- Not tried here: a server cut off from its clients alone, which has a test on one machine, the loss of two members of etcd, and ingest near
  its limit. The emulator syncs nothing, so its power was never cut.
