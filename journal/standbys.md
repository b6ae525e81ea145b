# Standbys

## The problem

A new owner began with none of its tenants' layers. After the crash in `crash-at-peak.toml` the survivors downloaded 1.4 GB
while reads waited, and their own tenants saw a p99 of 30 to 70 ms. That time grows with the hot data, which small tests hide.
An [earlier comparison](warm-takeover.md) had rejected standing copies, on workloads that refill in a few seconds.

## The design

The leader sends each server the list of tenants that it stands by for. For each, the server polls the head of the index, and
on a change repeats the prefetch that comes before a planned move. Three things differ from that prefetch, and answer the earlier objections:

| Objection | Answer |
|---|---|
| The copies' writes raise the p99 all day. | They keep to 12% of the link, and no poll begins while the server's own background work is behind. |
| The hot set is held twice. | A standby's extent is worth less than any extent that is being read, and more than a superseded one. Standbys do not displace each other. |
| Small tenants cost three times the GETs, for nothing. | Only tenants of about 200 reads a second get a standby. The nth in the list is polled every n/2 seconds, and at most every 2 s, so the polls grow with the logarithm of their number. By arithmetic, 1,000 cost about $200 a month. |

## Results

Each figure is from a single run on AMD EPYC (Zen 5).

`slow-takeover.toml` has 1.6 GB of hot data behind a link of 25 MB/s. Both runs were made at the same time, on a machine that
other work overloaded. So the counts can be trusted, and times under a second or two cannot.

| | Prefetch after the fault | Standby |
|---|--:|--:|
| Every tenant has answered after, s | 67.4 | 2.5 |
| Failed reads | 62,760 | 0 |
| Reads that were answered from the store, in every sixth second of the next minute | up to 19% | none |

**So standbys are the default.** `--standby-link-percent 0` turns them off.

`crash-at-peak.toml` ran at 0.7 of its rates with four cores for each server, on 24 cores. With standbys every tenant answered after 2.45 s,
no read failed, and the three survivors' own tenants had p99s of 2.2, 6.3 and 18 ms. The goals are 1.5 s and 5 ms. There is no
comparable run without standbys: the one that was made left the store two cores, and measured only that.

`rolling-restart.toml` ran at half its rates on a shared machine. No read failed, and during the roll no tenant went unanswered for over
80 ms. It missed its bound on the p99 afterwards, when other work took most of its cores.

## What remains

- On one survivor, all 483 newcomers were attached by 1.2 s. Most were too small for a standby, so it still downloaded about 300 MB.
- It also made 8,400 ranged requests a second. We believe that large downloads, queueing for the buffers, kept small extents from being
  fetched whole. Those now have buffers of their own, which has not been measured.
- Reads could begin before the owner opens, and hold only their answers. That is not built.
- A standby cannot keep up with tenants that flush and compact more than its share of the link. What standbys cost a cluster
  whose servers all run at the full peak has not been measured.

## Idle tenants

`mostly-idle.toml` gives one server 1,000 active tenants and 39,000 idle ones. It passed with no change: 0.84 cores, a p99 of
0.12 ms and 1.4 GB. After a restart the active tenants answered within 2.6 s.
