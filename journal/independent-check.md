# The independent check

`testing/promise-check` judges a cluster from outside. It was written from the documents alone, and
shares no code with the product. The P numbers are those of its `promises.md`, and a name such as
`stampede` is one of its directed checks.

## The port to numbered indexes

The frames, the keys and the index format all changed at once. Calling `tidewell inspect` would have
saved a parser, but the check would then have shared the product's mistakes. So it was ported from
`protocol.md`, `formats.md` and `index-protocol.md`. Their grammars were right: the new frames, HTTP
CRCs and index parser worked at the first attempt. They were silent on what an undelete keeps, on
its refusal after the grace period, and on a watch that names a lower generation.

Ten random runs on fresh seeds had 22 storms, and 85,000 indexes were judged in the bucket. The
machine's load was 40 to 150 on 32 cores. No run found a wrong byte, lost durable log, a breach of
the index protocol or a panic, and no bound on time was missed because of the load. All 26 planted
lies and 13 planted faults were found.

| Finding | Cause | Reproduced by | State |
|---|---|---|---|
| P40: an append with a wait of 0.1 s was held for 9.8 s. | A deletion's last flush held the lock for appends, which was taken with no deadline. | `wait_ms_during_a_stop` | Fixed |
| P86: reads of 256 pages that wait for the log of 8 tenants get other tenants' uncached reads refused, on a server of 500 MB. At 2,000 MB, 20 tenants suffice. | Each such read reserves 2 MB for its answer before it waits, and a tenant that holds nothing may pass the budget, up to a bound that then refuses everybody. The earlier design does the same. | `reads_that_wait_for_log` | Fixed: a large read must leave a sixteenth of the budget below that bound for small ones. |
| A purged tenant's objects stay if a stale copy puts them back. | Nothing sweeps a name after its second purge, and a further purge gets `no_such_tenant`. | `stale_copy` checks the remedy, which is to create the name and purge it. | Documented |

No rule caught the second finding. It showed as 10 s without a read among a run's highest figures,
where the rule allows 30 s.

**Where the port was wrong:**

- It demanded a moment with no superseded index in the bucket. But retention goes on committing after
  the load ends, and rule 9 keeps each index for a while. It now waits for those that were superseded
  when the sweeps began.
- It blamed `lsn-at` for an entry that was dated 1.9 s after a clock had been set right. libfaketime's
  cache of "1 s" was then measured at up to 2.0 s.
- It demanded that `scrub` notice a lost head, which takes a receipt.

**What random faults do not reach.** Few attachments last the two minutes of rule 9 in a storm, so two
parts shorten that to 20 s. Even then, no server's write was delayed until its number had been freed.
`late_writes` arranges that for a commit and for an attach. The upgrade is not checked.

## Drops, changed pages, the write lock and standbys

These were added from the documents alone, as P110 to P118. Drops go only to a new kind of tenant and to those
that are branched. A drop is written through and empties the page cache, so drops in every tenant would have
weakened the check of memtables and cached pages. Every tenant got a client that follows its changed pages.

The first run reported 37 lists from below the horizon. Each was the empty list of an empty stretch, which is true,
so the new rule and `protocol.md` now make that exception. Of 13,236 lists, 11,899 were exact and none lacked a page.

Three failures were the check's own:

| Failure | Why the product was right | The check now |
|---|---|---|
| `lone`, seed 1659710004: a read was refused after 25 s without a fault. | An outage of the store began 50 ms into the read, and the protocol promises that refusal. The rule ignored faults that began during a read. | Excuses the read only if a fault hindered its own server for over half of its wait. Excusing any overlap would have hidden a read that already hung, and a planted lie shows that this is still found. |
| `many-tenants`, seed 390113640: a server ended by itself. | Its descriptors were taken while it started. In 12 arranged starts, 5 exited with "Too many open files" before `ready`, and none after it. | Waits for `ready`, for at most 30 s, and excuses no exit. |
| `etcd`, seed 894635661: sweeps left 9 superseded indexes. | The tenant was moved 3 s before the first of them was due. By rule 9 its new owner had to keep them for two minutes, which ended 16 s after the check's deadline. | Counts the same time from such a move. |

**A starved machine voids the bounds on time.** With seed 91580269, `etcd` had no leading controller for 60 s after
its records were wiped. Some 240 runnable threads shared 8 cores, etcd twice lost its own leader, and the controllers'
requests to it timed out. A controller led within 8 s of the return of all 32 cores. No answer was wrong.

## Load, failovers and backups

After the manual was rewritten, its promises were listed again without looking at `promises.md`. The
comparison added P119 to P130, and ten of those got directed checks. The random runs cannot be
relied on to put an image between two cuts, or a read at a new owner before it opens, and they never
took a backup. The new checks hold each page to a model of all its versions. They found three
planted lies: two batches of an append swapped, a stale page at a new owner, and a late answer from
the old one.

A purge of every tenant must now leave no layer, where only borrowed ones were checked. That rule
first failed by its own mistake: it asked a tenant to sweep 26 ms after purging it, and took the true
`no_such_tenant` for a breach. It now reads the bucket's changes first.

**One whole run, with seed 990936784, found no wrong byte, loss or untrue answer, but did not pass.**
For about half of it, 180 to 340 runnable threads shared 8 cores of an AMD EPYC (Zen 5), and three
parts missed bounds on time.

| Part | What was seen |
|---|---|
| `lone`, `many-tenants` | Reads were refused for want of a lease. `many-tenants` held when the same seed was repeated under less load, and `lone` was not repeated. |
| `etcd` | With one member killed, the other two elected no leader for 33 s, so no controller led. Six tenants that had not opened waited until one did. It was not repeated. |

Beside a flood on a server of 500 MB, `overload` gets two thirds of its reads refused. It cannot tell
from outside whether compaction was late meanwhile, and says nothing about recovery under a load
that continues. Nor can `reads_through_a_failover` tell how many of its waiting reads were preloaded.

## The last checks

These ran side by side on 32 cores of an AMD EPYC (Zen 5), at a load of 40 to 145. The product's code
was that of `4f4b4526`, except in the first row. None found a wrong page or a loss of durable data.

| Check | Seeds | Result |
|---|---|---|
| The simulation, at `75c219b5` | 1704400000..1704405000 | 9 of 5,000 failed. So did seed 1704405200, before the next batch was stopped. |
| The simulation | 1704405000..1704435000 | **2 of 30,000 failed.** |
| `scripts/check-independently` | 1382660473, 1915205325 and 825341701 | All 8 parts held with each seed. |
| The history check, for 1,200 s | 3227874142 | Neither cluster had a violation. |
| `scripts/check-sqlite 600` | 193847362 | All 137 tests passed, and 12,142 transfers took effect. |
| [The scripts of earlier bugs](review-of-replaced-tests.md#the-ported-scripts) | | 107 of 110 cases held, with all 33 of a loss or a wrong answer. |

The three cases that showed were expected. One has SQLite's two known refusals, and two remove every
key of a tenant, which the guarantees assume that nobody does. The small server that used to stay
collapsed recovered, in this single run.

The simulation's failures had three causes. The last two are [known issues](../testing/known-issues/README.md).

| Seeds | Cause | State |
|---|---|---|
| 1704400236 and eight more, at `75c219b5` | [A passing stall kept a server out for five minutes.](bugs/a-passing-stall-kept-a-server-out.md) | `4f4b4526` fixed it, and all nine pass. |
| 1704403101, at both commits, and 1704427962 | These seeds ignore leases. An owner committed an append that bypassed the memtable, but was cut off before it learned so. Once replaced, it answered `lsn-at` without that entry. | Open. A lease refuses this request. |
| 1704414670 | The job that expires retired indexes did not return from the sweep after one expiry, so the next expiry was late. The sweep has probably failed, since it is then repeated only after 15 to 30 minutes. | Open. The data is deleted late. |

Three commits changed the product afterwards, and none of these checks has run on them. `2566d65d` and
`1a43fc2a` change when the disk's submitter has a core of its own, and `94a62820` changes how many of
the disk's requests readers may have while compaction is late.

## Version 0.3.0, and faults under load

These ran on release builds of `9807fc11`, on an AMD EPYC whose 32 cores other work kept at a load of 20 to 105. Withheld time was not
recorded. None found a wrong page or a loss of durable data. **They have not run on `925d2cd4` or `1e4d98d6`,** which fix two later
finds of the simulation. One is a [loss of acknowledged WAL in a drain](bugs/a-drain-attached-a-tenant-that-had-arrived.md), which all of them missed.

**All ten parts of `scripts/check-independently` held at their first run,** in two batches. The directed parts made 339 assertions.

| Run | Seed | Faults | Pages checked | Appends |
|---|---|--:|--:|--:|
| `lone` | 994839976 | 163 | 2,766,586 | 60,633 |
| `etcd` | 1033819898 | 263 | 1,720,017 | 60,655 |
| `many-tenants` | 526729087 | 103 | 624,678 | 36,160 |
| `heavy` | 357861427 | 61 | 6,420,374 | 44,129 |
| `branches` | 1963514049 | 101 | 327,288 | 10,513 |
| Under load, on etcd | 815964500 | 87 | 1,339,211 | 27,353 |
| Under load, with a lone controller | 1425862191 | 65 | 1,080,032 | 27,233 |

**Under load,** `fault_run.py` had three servers of 1,500 MB, which `tidewell bench --url` also gave 150,000 reads a second and 20 MB/s of WAL
in 212 tenants. With the rig, that took 8 cores without faults, and 250,000 reads a second did not hold. So this is half of the reads
of the main job, and 4% of its WAL. The tool's connections bypassed the relays, so partitions did not cut them. Through the relays, its setup
failed and etcd had no leader until the tool exited, probably because one relay looked up the process behind each connection.

Both runs held, with 94 completed moves of the tool's tenants among the faults. Of the tool's 36.6 million reads in each, none was wrong, and both audits
passed. **But 3.7 and 6.8 million failed,** all in the phase of the storms and the lull between them. Another 1.7 and 0.4 million were rightly
refused as below the horizon. The p99 was 0.7 and 1.2 ms before the faults, and 5,237 and 5.5 ms in the last 20 s.

**`promises.md` lacks some of the manual's promises,** so separate scripts, which are not in the repository, tried three of them.

| Promise | Check | Result |
|---|---|---|
| A planned move keeps acknowledged WAL. | Writers that never flush or resend append through migrations, while controllers, etcd and the store fail. No server fails, and none is drained. | Nothing was lost in 3,475 moves and 138 faults. As a control, forced moves lost WAL in 513 of 513 changes of owner. |
| A replaced owner's WAL is hidden. | A lone controller is replaced while it runs, or takes tenants back from a leader on etcd. | At `bb9cd246`, `get --explain` showed such a page, which `1bceb7ec` fixed. Commands that print a tenant's state still show its LSN. SQLite showed nothing, and nor did PostgreSQL at `bb9cd246`. |
| SQLite's readers go on in an outage. | Five readers beside two writers, at `bb9cd246`. | None of 13,867 queries failed. |

Two random walks of 360 s through branches, restores, backups and adoptions also held, with seeds 1031626924 and 9098681. They made 34 adoptions,
laid old backups over the bucket 68 times with none left out, and checked 1,535,000 pages. PostgreSQL did not run under random faults.

## What the first runs found

These runs were made at commit `b87f49a`. They found no wrong byte, lost durable data or panic.

1. A local disk that took no writes stopped reads and ingest, and its server was never failed over.
2. `lsn-at` gave positions that were not durable by then.
3. A move whose target failed got a final and untrue `conflict`.
4. A request that waited for an attach then waited for the whole of `wait_ms` again.
5. A server could not start on a full disk.
6. A replaced owner went on answering from its own log and by its own horizon.
7. A packed page's base could show the middle of an entry.

### What was run

Seeds 2 to 16: **55 minutes of storms**, each storm followed by a lull of 40 s or more. Nine runs had a lone controller, and six had three on three members of etcd.
Four had TLS and tokens, four tied cores, three jumping clocks and six SQLite. The tools gained rules and faults between runs. The machine was busy throughout.

**Checked:** 6,696,812 reads of 43,049,434 pages; 758,702 acknowledged appends (28 GB ingested); 881,576 reports of marks; 236,652 routes; 8,054,274 requests against their
time bounds; 102,358 commits and 124,160 deletions in the bucket; 2,140 tenants in 11,193 generations.

| 1,906 faults | Of each kind |
|---|---|
| Servers, 713 | killed 55; terminated 24; paused 55; power cut 48; wiped 26; own old disk 26; another's 28; files damaged 51; cache erased 29; disk full 39, frozen 42, failing 42, replaced 42; budget changed 30; out of descriptors 13; clock jumps 56; killed with requests to the store held 107 |
| Network, 322 | server cut both ways 117, inwards 60, outwards 60; controller cut 63; etcd member cut 22 |
| Store, 255 | down 43; errors 23; garbled replies 23; garbled uploads 21; answers lost 21; stalls 20; slow 21; throttled 18; full 6; paused 20; killed 22; heat maps damaged 17. It always had some errors, stalls and garbling. |
| Controllers, 245 | killed 61; terminated 60; paused 59; records wiped 22; old records 43 |
| etcd, 112 | one member killed 25, paused 15; two paused 15; all killed 14; wiped 13; restored from an old snapshot 30 |
| Operator, 117 | drains 48; removals of a living server 24, a dead one 24, a frozen one 21. Beside these, 1,041 moves, about half by force. |
| Unruly clients, 142 | never read, wait for ever, send half a frame or noise |

**Not reached:** high rates (the recorders make some thousands of reads a second), so races that need them could be missed, and only two images were left off a busy disk.

**Seen and allowed:** 3,864 reads were refused as `overloaded` while nothing had failed. In the three runs that were looked at, nearly all were on servers with 64 MB of memory or less.

**The judge can fail.** `--doctor` tells 23 lies, one at a time, and each was found in at least one run. None was missed where its rule applied.
`directed.py the_driver_can_fail` plants four more for the driver's own rules.

**Where the checker was wrong,** and was mended: it blamed servers for heat maps that it had damaged itself; it did not allow a watch that names a lower generation to be answered
at once, a `conflict` for a move to a drained server, or the documented exit of a server whose clock is far off; and it took a server that first registered after its removal for one that had
not been started again. Seed 1 is not counted, because a stale mount kept one server's disk dead. In that run a paused server also ended by `SIGHUP`, probably from job control
when the starting shell ended; that did not recur in runs with a process group of their own.

### Each promise

- **P1** held (43 million pages against the model, amid 95,115 evictions, 15,644 compactions and 124,160 deletions of objects).
- **P2** held for every client that names the newest generation or goes through the controller, also after all servers and records were wiped. BROKEN (as the requirement is worded: 74 reads at a replaced owner; finding 6).
- **P3** held (every page of 6.7 million reads, at and between entries).
- **P4** held (41,045 refusals as `not_yet_ingested`; none came early, and no position was answered before it was sent).
- **P5** held (255 faults of the store and 2,153 requests to evict).
- **P6** held for later generations (4,354 appends that an owner took after it was fenced: none was saved). BROKEN (as the requirement is worded: the old owner serves them itself; finding 6).
- **P7** held at the present owner (282,965 refusals; nothing was answered approximately). BROKEN (as the requirement is worded: 12 exact answers from replaced owners; finding 6).
- **P8** held (`stampede`: 5,000 reads caused 12 ranged GETs, of 1.00 times the 255 MB layer).
- **P9** held (`stampede` with evictions; random runs).
- **P10** held (`thrashing`, scaled down to a 200 MB disk: 4 MB/s of a link of 100, at 2,200 reads a second).
- **P11** held (`restart`: first read after 0.5 s. The 200,000 files were empty ones with well-formed names).
- **P12** held (each of 124,160 deletions against the index of that moment).
- **P13** held (102,358 commits parsed; everything read back from empty servers).
- **P14** not checked (no run is that long; see P47).
- **P15** held (random runs; but see P2, P6 and P7).
- **P16** held (80 restarts of servers on wiped or old disks, and 108 wipes or restores of the controllers' records. A single etcd member on an old disk was not tried).
- **P17** held (every durable mark lay on one history, which was read back twice; `scrub --deep` passed 15 times).
- **P18** held for lost caches, heat maps and records. BROKEN (a hung disk is waited for, and a start fails on a full one; findings 1 and 5).
- **P19** held (881,576 reports of marks).
- **P20** held (those reports, and every commit).
- **P21** held (those reports).
- **P22** held (758,702 acknowledged appends and 5,240 conflicts, with rival, repeated and abandoned ones).
- **P23** held (entries of up to 60,000 changes and 66 MB, with reads beside them).
- **P24** held (no acknowledged position was refused in its own generation).
- **P25** held (7,619 garbled or invalid appends; none left a trace).
- **P26** held (random runs; `budgets_in_an_outage`).
- **P27** held (9,001 flushes, also of older marks; 224 conflicts, all true).
- **P28** held (97,507 watches. One that names a lower generation is answered at once, which protocol.md does not say). But see P40.
- **P29** held (in the six runs that timed each append, none passed the limit while its server and the store had no fault).
- **P30** held (11,193 generations).
- **P31** held (random runs).
- **P32** held (positions around 2^63 and up to 2^64-1, and the last page; 14,704 appends by HTTP; `extremes`).
- **P33** held (83,186 reads of 100 to 256 pages; 963,556 with a page twice).
- **P34** held (against the saved history and the commits).
- **P35** held (103,246 reads by HTTP; the library only through SQLite).
- **P36** held (12.0 million packed pages, decoded strictly from protocol.md).
- **P37** held for the horizon (2.9 million bases with changes, in tenants with a horizon). BROKEN ("could also read": 205,345 bases lay within an entry; finding 7).
- **P38** held (also against the committed horizon).
- **P39** held (no read passed the sum of its bounds, also with a frozen disk). The second after a detach, and a disk whose reads hang, were not checked.
- **P40** BROKEN (a watch took 15 s of 8; finding 4).
- **P41** held for reads, log, creations, deletions, drains and removals. BROKEN (a move whose target fails gets an untrue `conflict`; finding 3).
- **P42** held (`damaged_bucket`).
- **P43** held (134 faults that damaged, erased or replaced local files, and 48 power cuts; `only_copy_lost`).
- **P44** held (servers with 32 MB of memory or 16 MB of disk; 2.0 million reads up to 8 s late; 78,803 cuts; 472 images from kept pages; 1.1 million hits of the record cache).
- **P45** held (1,969 requests; the horizon never passed what was asked or retained).
- **P46** held (283,115 reads at the horizon).
- **P47** held (retentions of 5 to 120 s and by positions, through 56 jumps of servers' clocks. The store's clock never jumped).
- **P48** BROKEN (158 of 22,457 answers were not durable by then; finding 2). The tenth held, for ages of up to nine minutes.
- **P49** held (three runs with jumps of up to 400 days).
- **P50** held (about 5,900 such requests under load).
- **P51** held (uploads were garbled throughout, in 21 spells half of them; `bad_stores`).
- **P52** held (every commit).
- **P53** held (every commit; contents were compared by size only).
- **P54** held (128 faults that held commits, answers, uploads or deletions).
- **P55** held (nothing was left at the end of any run).
- **P56** held (`bad_stores`).
- **P57** held (`damaged_bucket`).
- **P58** not checked (format 1. Indexes and chunks were parsed from formats.md alone).
- **P59** held (17 rounds of damage; no stored map's generation fell. That a cold owner keeps the counts was not checked).
- **P60** held (2,140 creations, many repeated). The conflict was not checked.
- **P61** held (1,554 deletions, most with the name used again).
- **P62** held (random runs; a replaced owner may still serve its pages, see finding 6).
- **P63** held (deletions were repeated, and delayed in cut links; no living tenant was denied).
- **P64** not checked (when a deletion is ordered cannot be seen from outside).
- **P65** not checked (never set up on purpose).
- **P66** held (`damaged_bucket`).
- **P67** held (236,652 lookups).
- **P68** held (108 wipes and restores, and one more at the end of each run).
- **P69** held (`control_plane`: frozen 3.6 s, storeless 8.8 s, clientless 5.3 s; random runs).
- **P70** held (`control_plane`). Not checked under overload.
- **P71** held (`control_plane`).
- **P72** held (`control_plane`: 3.5 s and 0.1 s; 134 faults of etcd and its links).
- **P73** held (no request was redirected 50 times, or reached another incarnation).
- **P74** held (1,041 moves). But see P41.
- **P75** held (`rolling_restart`; routes during 28 answered drains).
- **P76** held (42 answered removals of living, dead and frozen servers). That one goes on unasked was not checked.
- **P77** held (random runs).
- **P78** held in every lull but those with a frozen disk. BROKEN (with a hung disk the server is `well` and its tenants are stuck; finding 1).
- **P79** held (no panic; every `SIGTERM` gave 0 within 3.1 s). The only exits were finding 5, and the documented one for a clock that is far off.
- **P80** held (`restart`; random runs).
- **P81** not checked (but for pinned tenants, which came back, and prefetches, which were seen).
- **P82** held (the kernel's high-water mark was at most 446 MB of 500, also with tied cores and appends of 66 MB. The load was at most about 35 MB/s).
- **P83** held (at most 98.7%, sampled each second, with 30 changes of the budget. The first 5 s of a process were not sampled).
- **P84** held for disks that are full (39) or return errors (42). BROKEN (a hung disk stops reads and ingest, and a start fails on a full one; findings 1 and 5).
- **P85** held (`budgets_in_an_outage`: 94%, by the server's own count. One append that is larger than the whole limit is admitted).
- **P86** held (142 unruly clients; no other tenant was stopped).
- **P87** not checked.
- **P88** held (`access`, for four frames and four routes only).
- **P89** held (four runs with tokens and TLS). Renewal was not checked.
- **P90** held (`access`: deleting, moving and shortening). The rest was not checked.
- **P91** held (`access`: the controller's port, listening, and logs). Web pages were not checked.
- **P92** held (only as SQLite uses it, in six runs).
- **P93** held (10,329 commits and 15,127 audits under faults. No writer was killed).
- **P94** held (snapshots held; but only one commit was refused as locked).
- **P95** held by position (1,085 reads). By time it rests on P48, which is BROKEN.
- **P96** not checked (but this client was written from protocol.md alone).
- **S1 to S5** not checked.
