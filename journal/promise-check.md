# Checking the promises from outside

The [history check](../testing/history-check/README.md) is written from the documents and the client's
side, without reading the code of the server or the controller. Its first form had one controller, no
deletions and a network that never failed, kept every event until the end, and ran only on clusters of its own.

## How it was widened

**Tenants die, so that the record need not be kept.** A 30-minute record would by our estimate have taken
several gigabytes. We thought of spilling it to disk. But deletions under load were wanted anyway, and a
deleted tenant's record is complete: it is judged at once and dropped. The bucket stops growing too.
The price was that only two tenants, both slow, had more than 150 s of history.

**The judge applies each change once.** It used to replay a page for each read, which would not do for
chains of thousands. It now keeps a fingerprint for each version of each page, in every branch.

**The network is relays,** since packet filters need root. An advertised address is the same for all who
call it, so a relay asks `/proc` which process has the other end, and only while some cut is in force.
A relay stops listening while its process is down, because the controller tells refusal from silence.

**A deletion that got no answer retires its name.** It names no incarnation, so by landing late it could
rightly delete the next tenant. Excusing that in the judge would have excused real losses too.

**Faults leave a lull.** With every lane at work all the time, the first run had only 757 confirmed routes
and 7 finished moves in a minute: the cluster was mostly down. So, once each kind had been dealt, no fault
began in the last third of each 75 s. The verdict counts the reads that took each hard path, so a
run that reaches none of them shows it.

## What the widening cost, and how that was won back

A review by someone who had not written it compared the two forms. No rule on answers was dropped or loosened, but five
things were checked less. Each is mended, and has a test in `crates/check` that fails on a doctored record, listing or count.

1. **Recovery** was demanded only of the 34 tenants alive at the end, of over a thousand in 30 minutes. The others got a last
   read whose failure was ignored. Now a tenant is deleted only once it has saved new log, compacted, swept clean and been read back
   from the store by a later generation, and the judge refuses a record without that proof. We thought of a time limit for it, but
   nothing is promised to finish under faults. So a tenant that cannot prove it is kept, and meets the limits at the end.
   Proofs take time, so there are 14 short-lived tenants where there were 4. Deletions still fell, from 35 to 47 a minute
   to 21 to 39, though on a smaller machine.
2. **A long run could not fail for doing nothing.** Now every run must reach a quota of each kind of answer, path, chore and fault,
   and must find a doctored page. Fixed quotas would fail on a slow machine, so a run that is short of one goes on. Our first overtime
   kept the faults at full density and judged copies of all records every 5 s. On 2 cores the tests of the check then took 166 to 259 s,
   and we stopped a sixth run after 330 s. With lulls in overtime, and no judging until all else is there, 19 of 19 passed in 115 to 368 s,
   8 of them beside two busy loops. The slowest came near the 300 s of overtime that it then had, so we made that 600.
3. **Long histories.** All 24 tenants used to have the whole run's, and then two slow ones did. Now 24 at the full pace do again,
   beside those two. That takes 3.5 GB after 15 minutes for both clusters.
4. **Faults were sparser,** by the lull, and the controllers' lane rested twice as long. Now lulls are added to the run's length, and that
   lane rests less than it first did, to make up for its long faults. For each minute asked for, a cluster has 37 to 40 faults of
   servers and 12 to 14 of controllers. It had 25 and 4, and the first form's rests allowed at most about 31 and 13.
5. **Leaks** were looked for only under known incarnations. Now a sweep must leave the whole name clean, and the whole bucket may hold
   no object or heat map but living tenants'.

We tried the first and the last on a real run too, by planting an object under each of two tenants and one under a name that nobody had.
It ended with exactly three violations, which named them.

A second review found no rule on answers loosened, no limit on recovery raised, and the short run's nine counts all among the quotas.
Overtime only adds judged history, so 600 s hides no wrong answer. Two things are tried less. The short run's counts were due
within its length and may now come in overtime, which is mostly lull, so it would not notice a system that gets little done under faults.
And a deletion follows its proof within 2 s, so it seldom meets a tenant that has been unwell for long. The simulation's deletions wait for nothing.

## What it found

No wrong page, and no living tenant lost durable log. A run of 300 s with seed 2, just before ae18a25, had 4,152 violations
from three bugs, and the short run found a fourth. All four needed a controller on old or lost records, and
are in [bugs.md](bugs/README.md). The worst left a living tenant's writer stopped for good.

We took one group of refusals for a stale record of a deletion. Its directed test passed, and the log showed a creation
under way at the backup. The check had also forgiven `no_such_tenant` from a wiped controller, and created
every tenant again for it. The documents promise more than that, so now it does neither.

## Results

Separate machines were nine virtual ones: the emulator, three controllers with a member of etcd each, four servers
with 32 to 4,000 MB of memory, and the check, given only `--url`. They had no tokens or TLS. Every run had the
same 42 faults, one at a time, though in some a few fell on other servers:

- 17 power losses, which drop unsynced writes. Five took every server, and one every controller and all of etcd.
- 13 partitions, four of them one way, and 7 pauses.
- 5 jumps of a server's clock by 40 days, which is more than the retention.

Near the end of each, `tidewell scrub --deep` found no damage, and no process panicked. The emulator's power was never cut.

| Commit | Where | Seconds | Pages checked | Entries sent | Deletions | Violations |
|---|---|---|---|---|---|---|
| ae18a25 | separate machines, release build | 480 | 9,277,087 | 2,333,834 | 464 | 0 |
| 9fb0995 | separate machines, debug assertions | 480 | 10,278,798 | 2,341,049 | 456 | 0 |
| 9fb0995 | one machine, a lone controller, seed 2, 963 faults | 1,800 | 10,690,977 | 4,954,544 | 1,240 | **5,545** |
| 9fb0995 | one machine, etcd, tokens and TLS, seed 2, 1,105 faults | 1,800 | 9,192,930 | 4,471,162 | 1,063 | **246** |
| a9912c4 | one machine, a lone controller, seed 2, 1,012 faults | 1,800 | 23,103,487 | 6,766,003 | 1,397 | 0 |
| a9912c4 | one machine, etcd, tokens and TLS, seed 2, 1,114 faults | 1,800 | 20,330,554 | 6,241,087 | 1,262 | 0 |
| 6dbb27d | separate machines, debug assertions, seed 3405252350 | 480 | 11,604,946 | 2,409,049 | 472 | 0 |
| 6dbb27d | one machine, a lone controller, seed 3163802466, 150 faults | 300 | 3,102,469 | 978,104 | 206 | 0 |
| 6dbb27d | one machine, etcd, tokens and TLS, seed 3163802466, 186 faults | 300 | 3,097,023 | 974,858 | 188 | 0 |

Those were before the check was made strict again, and these after. Seconds do not count lulls.

| Commit | Where | Seconds | Pages checked | Entries sent | Deletions | Violations |
|---|---|---|---|---|---|---|
| 1c35311 | separate machines, debug assertions, seed 1506486593 | 480 | 13,749,387 | 3,046,919 | 827 | 0 |
| 1c35311 | 8 cores, a lone controller, seeds 2, 3 and 4, 2,083 faults | 3 × 720 | 19,308,766 | 9,383,032 | 1,215 | 0 |
| 1c35311 | 8 cores, etcd, tokens and TLS, seeds 2, 3 and 4, 2,228 faults | 3 × 720 | 16,287,623 | 8,644,583 | 1,136 | 0 |
| 27ac77b | separate machines, debug assertions, seed 3186523764 | 480 | 12,361,604 | 3,020,377 | 787 | 0 |
| a3e1fb2 | separate machines, debug assertions, seed 2093942557 | 480 | 11,487,977 | 2,976,515 | 694 | 0 |
| 27ac77b | 8 cores, a lone controller, seed 2876846989 | 1,800 | 11,732,105 | 6,877,141 | 931 | **1** |
| 27ac77b | 8 cores, etcd, tokens and TLS, the same seed | 1,800 | 8,254,750 | 6,281,523 | 531 | 0 |
| a3e1fb2 | 8 cores, a lone controller, seed 4096939259 | 1,200 | 6,264,156 | 4,549,616 | 473 | **36** |
| a3e1fb2 | 8 cores, etcd, tokens and TLS, the same seed | 1,200 | 4,920,759 | 4,206,391 | 254 | 0 |
| 66c5d94 | 8 cores, both layouts, seed 2876846989 | 1,800 | | | | 0 |
| 66c5d94 | 8 cores, both layouts, seed 4096939259 | 1,800 | | | | 0 |
| 66c5d94 | 8 cores, both layouts, seed 77001 | 1,800 | | | | 0 |
| 34f0098 | separate machines, debug assertions, seed 1138274489 | 480 | 12,917,745 | 3,041,831 | 773 | 0 |
| 34f0098 | 8 cores, a lone controller, seed 2583475395 | 1,800 | 13,223,489 | 7,100,425 | 970 | 0 |
| 34f0098 | 8 cores, etcd, tokens and TLS, the same seed | 1,800 | 9,729,241 | 6,766,144 | 633 | 0 |
| 34f0098 | 8 cores, a lone controller, seed 1001853342 | 1,800 | 12,735,951 | 7,205,509 | 946 | 0 |
| 34f0098 | 8 cores, etcd, tokens and TLS, the same seed | 1,800 | 11,896,025 | 6,879,683 | 879 | 0 |
| 34f0098 | 8 cores, a lone controller, seed 1008380464 | 1,800 | 11,375,594 | 6,785,861 | 815 | 0 |
| 34f0098 | 8 cores, etcd, tokens and TLS, the same seed | 1,800 | 10,808,779 | 6,875,504 | 764 | 0 |

**The long runs at 27ac77b and a3e1fb2 failed,** on the promise about routes. 66c5d94 [mends that](bugs/README.md#an-attach-that-outlived-its-leader), and both seeds
passed there. We do not have the counts of those runs. The bug is rare, and 60 s of this check miss both of its planted forms, so its directed tests
and [the simulation](simulation.md#routes) are the stronger evidence.

The runs at 34f0098 all had fresh seeds, and none was repeated. Each pair of 1,800 s took 37 minutes and 6 GB of memory in the check.

Each pair in the first table ran side by side on a busy machine. The pair that failed ended 19 s after its time was up, and took
1.6 GB of memory in the check, and at most 2.2 GB of files when looked at every 30 s.

## What the 30-minute run found

Its violations come from three events. Each is mended and has a directed test. The run was repeated once, at a9912c4 with
the same seed, faults and rules, and passed. A seed does not fix the order of events, so the directed tests are the stronger
evidence. 6dbb27d came after it and changes how attaches are accepted; it has had only the shorter runs.

1. **A confirmed creation was lost.** A tenant was deleted, and the controller wiped at once. A `PUT` of the name was
   answered with the deleted tenant's state, it seems from a former owner that had been cut off. Then the name did not exist.
2. **Six living tenants were `no_such_tenant` for 1.4 s,** six seconds after etcd was wiped under running controllers,
   and just after one of those was terminated.
3. **A new tenant was placed on a drained server,** five seconds after the drain was answered.

In the first, the former owner registered with the wiped controller 40 ms before the answer, and was believed. f84dc48 made
a creation wait until its record is checked, but it looked only once: a claim that came later still got through (c7a73ce).

The second had nothing to do with the bucket. The terminated leader had saved tenants and not yet their servers, so the next
one loaded 16 tenants and one server, and took a tenant without a route for none (cd1e5eb).

The third was meant: a drained server was the last resort when no other was well, and a test demanded that of failovers.
The protocol promises otherwise, and an operator stops such a server without asking again, so now creations and failovers
wait (a4ad1f2). The simulation at once found the flaw in our first version: the last server could be drained while
it was empty, and then nothing could be created. That drain is now refused.
A review upheld the reversed assertion: the protocol's sentence is older than the change, and the test still demands the
failover, after a fill.

It also read `a_name_that_a_new_controller…`, which for a while had asked only the controller for the other tenant's route.
That assertion stays, and a new handle must now be routed, served and appended to during the outage as well.

## After the serving path was redesigned

An independent run of 1,800 s on both layouts passed at `dcd28da`, with seed 1822044445. It checked 23.5 million pages
through 3,481 faults. The lone cluster's metrics showed back-pressure from memory and from undurable log, dropped
writes to the disk, and memtables that were kept for late reads. They never showed a flush that skipped the disk,
back-pressure from compaction, or a read that expired in its queue. No quota of the check demands any of these yet.

The short run in the test suite failed once at that commit, on [a refused fill](bugs/README.md), which `e7aabf3` fixed.
The same check then passed another 1,800 s on both layouts at `e7aabf3`, with seed 2414419465.

## After packed pages, layer format 2 and the record cache

Somebody who wrote none of these changes listed the promises of the README, of [guarantees.md](../docs/guarantees.md) and of
[protocol.md](../docs/protocol.md) again. Each of the five promises has a rule of the check, and a quota of answers that try it.
The table has what is new since `086ff36`.

| New | The history check | Gap |
|---|---|---|
| Packed pages are exact. | About half of its clients ask for them. With `packed-page-lacks-a-record` planted, 60 s gave 25,791 violations on one layout and 19,717 on the other. | No quota counts packed answers. The check unpacks with the client's code, which the server shares, but it judges the result by its own model. |
| A packed page shows no version from below the horizon. | Not covered, since it sees only unpacked pages. | One directed test covers it. The simulation does not. |
| Only a connection that asked gets packed pages. | Not covered, since the client's decoder takes both forms. | One directed test on real processes covers it. |
| Layer format 2 | Its servers write only this format, and read it back after wipes and damage. | Format 1 is read only in directed tests, with no faults. No test runs servers of two versions together. |
| The record cache | *ExactReads* judges such reads, and has caught [two planted bugs](checking-the-page-cache.md#the-record-cache). | No quota demands a hit. The simulation's test does. |
| The queue for the disk | No quota demands a read that queues, and no fault stops a disk. | The simulation has no `io_uring`, and so never uses this queue. One directed test floods it, with no faults. |

**A review** of packed pages from the page cache to the client, of the search through recent memtables and of the connection's
queues found no wrong answer and no lost wake-up. It found [two bugs in the queue for the disk](bugs/README.md#from-a-review-of-the-queue-for-the-disk),
which are fixed. Two small departures from protocol.md remain:

- While a disk does not answer, a read in that queue may be refused up to 1 s after its deadline. If its attachment ends
  meanwhile, it can wait for that deadline, where the protocol says `moved` within a second.
- If one entry has an image of a page and then a change to it, a packed page has that image as its base. No position shows
  that version, though the protocol calls a base a version that the client could read. The entry is above the horizon,
  and the unpacked page is exact.

**Tests that were changed** were compared with their earlier forms.

| Test | Verdict |
|---|---|
| Retention by position (`cbcaf56`) | As strict. The bound of 120 pages stays, and is checked at 13 lengths of log in place of one. The test no longer meets a late compaction by chance. A second test forces one, allows the planner's own bound at that moment, and then demands 120 again. |
| `a_burst_of_one_tenants_reads…` | As strict: the same 100 reads of 100 bytes, and at most 8 in a turn. Its body became a function for two more tests. |
| `the_cache_gives_way_down_to_its_floor…` | It is new, and has one form in the history. No other test in its file changed. It bounds the cache from both sides. |
| The clients of the simulation and of this check | As strict. No rule or quota changed, and the choice of packed pages draws no random number. Plain pages get about half of the binary reads that they had. |
| `rows_are_checked_and_their_traffic_is_counted` | As strict: the same equalities, with `--plain-pages`. Packed pages have a test of their own, which bounds the bytes only by a range. |
| The client's scripted server | As strict. It refuses the new request, and does not count it as a ping. So the scripted tests try only a server that sends plain pages. |
| The unit test of `cache/src/io/throttle.rs` | As strict, for the rule that replaced the old one. It demands the exact pieces, with no gap, as they grow, reach their limit and shrink. |
| `packed-page-lacks-a-record.patch` | It plants the same bug, and only its context changed. The first 8 seeds of the simulation to end all failed on it. Every planted patch still applies. |

**The runs** were of `6394a6c`, with debug assertions, for 1,800 s on both layouts. Each seed had a virtual machine of 8 cores for
37 minutes. Both seeds were fresh, and neither was repeated.

| Seed | Layout | Pages checked | Entries sent | Deletions | Faults | Violations |
|---|---|--:|--:|--:|--:|--:|
| 2918800326 | a lone controller | 6,419,472 | 5,876,733 | 424 | 1,991 | 0 |
| 2918800326 | etcd, tokens and TLS | 6,655,397 | 5,745,691 | 390 | 2,065 | 0 |
| 1369312542 | a lone controller | 4,893,665 | 5,477,515 | 282 | 1,988 | 0 |
| 1369312542 | etcd, tokens and TLS | 5,514,830 | 5,605,180 | 370 | 2,097 | 0 |

The servers of the first row were scraped every 10 s. They counted at least 102,916 hits of the record cache and 1,150 reads that
queued for the disk, and no wrong cached page. They never showed a flush that skipped the disk, or a read that expired in a queue.

Every quota was met, but a seed checked 10 to 13 million pages, where one at `dcd28da` checked 23.5 million. We have not run both
commits on one machine, so we do not know whether the machines or the code made that difference.

## An independent check from outside, after the serving lease

Somebody who wrote none of the code listed 96 promises at `b87f49a`, and wrote a second checker from the documents alone. It shares no code
with the project. It runs each node as a process, records what clients send and get while faults overlap, and parses every index that the
bucket takes. Another such person ran it again after the fixes, first unchanged and then extended. The builds were release builds, every
seed was fresh, and no run was repeated. The machine had 32 cores and a load average of 100 to 260.

| Check | Commit | Clusters | Seconds of faults | Faults | Pages checked | Appends acknowledged | Routes | Answers of `lsn-at` |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Unchanged | `8f21111` | 4 | 816 | 507 | 6,872,559 | 123,570 | 73,203 | 5,960 |
| Extended | `8f21111` (8 clusters), `114423c` (4) | 12 | 2,242 | 1,531 | 6,826,626 | 320,368 | 97,003 | 45,396 |

The unchanged check also has 19 directed cases, of which 15 passed. [The simulation](simulation.md) passed 2,130 fresh seeds at `8f21111`, and failed none.

The extension adds the faults behind the bugs that had just been fixed:

- a gateway's 404s, 200s and redirects, and short or empty pages of listings, throughout and in 40 spells;
- 38 starts of a server with a wrong prefix, 36 indexes rolled back for some seconds, and 41 power cuts under an emulator that syncs;
- 74 spells in which the store's clock, the servers' or all of them were ahead or behind, by 30 s to 40 days;
- 114 owners that were cut off from the controllers while their tenants were moved by force;
- 29,966 checked appends over HTTP, with garbled ones beside them, and 91 attacks by seven kinds of hostile client.

### What held

**No replaced owner answered.** Clients kept their old routes, and sent 245,281 requests after a higher generation had answered and 90,535
after a deletion had been confirmed. No lower generation and no deleted tenant answered one. A directed case asks the old owner about every millisecond
through a move, a deletion and a forced deletion, under five conditions, and passed in all three runs. The judge did find such an answer when one was forged.

`lsn-at` never gave a position that was not durable by then, with no excuse for wrong clocks. No garbled append was taken, and no server with a
wrong prefix wrote a tenant's data. No page was wrong and no durable log was lost, except after the four rollbacks below.

### What broke

| Violation | How often | Cause |
|---|---|---|
| **Lost data.** An index that had been rolled back was adopted. Durable fell, and its positions were written again with other bytes. | 4 of 36 rollbacks, with 1,817 wrong reports, reads and commits | [The floor's recorded limit](bugs/rolled-back-index-adopted.md), which is wider than that page says. Three times the owner had ended and the records were lost or *set back*. Once the records were intact: an owner died with two commits unreported, and by the logs a later attach, which was held for 4.6 s, still went by the floor in its order although another owner had committed since. |
| A confirmed route had a lower generation than one that had answered. The tenant was `corrupt`, so no page was served by it. | 124 lookups, in two events | **New.** On old records, a registration raises the generation and leaves the record attached. The attach fails on a damaged or old index, so the server does not list the tenant as unchecked, and its heartbeat confirms the route. A directed case showed it four times of four. |
| Undurable log passed `--max-undurable-mb`. | 104% in a directed case | **New,** in code that had not changed. A tenant that holds nothing is admitted at any size while the budget is not yet exceeded. Two appends of 66 MB take a limit of 120 MB to 111%. |
| `lsn-at` was too early by more than a tenth of the time's age, in runs with wrong clocks. | 3,842 answers, by up to 333 s | Partly [a recorded cost](bugs/wrong-date-spoiled-lsn-at.md): a commit is dated by the later clock, or not at all. **New** is how long and how silently it lasts. After one clock was 10 minutes ahead for two commits, the next owner dates nothing until that time comes, and counts no undated commit. We sorted these answers by their clock faults, and did not trace each. |
| The same, in runs with rollbacks. | 52 answers | Most were of tenants whose rollback was adopted. In the others the newest index had been put back, and an attach dates the last commit by the index's `Last-Modified`. |
| A hung disk stopped reads and ingest while its server was `well`, and a server with no cache did not start on a full disk. | 3 directed cases | Known, and open at those commits. |
| A packed page's base was a state in the middle of an entry. The page itself was exact. | 74,630 of 5.2 million packed pages | [Known](#after-packed-pages-layer-format-2-and-the-record-cache), and open at those commits. |
| A read was refused with no fault on record. | 2 reads | etcd became slow on the busy machine, and no controller led for 12 s. A tenant that was being moved waited for the next leader, and then for the lease. That is [a recorded cost](serving-lease.md#what-it-costs). |
| The same. | 1 read | An error of the check: the store had been throttled just after the read was sent. |
| Log was saved after 17 s, where the limit was 6 s. | 4 appends of one tenant | A slow store that was not on record. The emulator synced to the machine's busy disk. Every server's commits nearly stopped for 12 s, and two servers logged an outage. |
| A move was refused as overtaken by another request. | 3 moves | An error of the extension. Its own forced moves are not in the record, and one had overtaken each of these. |

The check allows reads that are refused as `overloaded` while nothing has failed, and counted 508. Its load is too light to reach the known bugs
in the memory budget, or those in which tenants starve each other.

## The same check, after the later fixes

Somebody who wrote none of the code repeated both forms of the check at `2a408b6`, on a release build. Every seed was fresh, and no run was repeated.
The two forms ran side by side on 32 cores, with a load average of 40 to 80 when it was looked at. **They found no new bug.**

| Check | Seeds | Seconds of faults | Faults | Pages checked | Appends acknowledged | Routes | Answers of `lsn-at` |
|---|---|--:|--:|--:|--:|--:|--:|
| Unchanged | 1511483650, 2144513646, 1743783289, 572351795 | 786 | 509 | 9,165,685 | 142,434 | 85,788 | 5,768 |
| Extended | 1926240886, 1999250391, 2004236861, 158893628 | 628 | 417 | 2,735,215 | 108,194 | 30,751 | 15,222 |

In those eight clusters no page was wrong, no durable log was lost, no confirmed route went back, and `lsn-at` was never too new. No replaced owner or
deleted tenant answered any of the 81,004 requests that followed a higher generation's answer, or of the 25,138 that followed a deletion.
None of 9 rollbacks was adopted, which is too few to show that adoption has become rarer. The directed case of a route that a failed attach confirmed now passes.
Of the unchanged check's 19 directed cases, 16 passed.

Each of the eight clusters broke at least one promise:

| Violation | How often | Cause |
|---|---|---|
| **Lost data.** A rolled-back index was adopted, and durable fell from 20 to 10. | 1 directed case | Known and open: the owner restarted and the records were lost, so [no floor survived](bugs/rolled-back-index-adopted.md). |
| A hung disk stopped reads and ingest while its server was `well`, and a server with no cache did not start on a full disk. | 3 directed cases | Known and open. |
| A read failed after 10 s, although the store was well. | 3 reads | The same bug. Their server's disk had been frozen for about 25 s when they were sent. |
| A packed page's base was a state in the middle of an entry. The page itself was exact. | 77,387 of 4.4 million packed pages, in every cluster | Known and open. |
| Undurable log reached 111% of `--max-undurable-mb`. | 1 directed case, with appends of 66 MB | Known and open. The unchanged check's outage reached 99% this time. |
| `lsn-at` was too early by more than a tenth of the time's age, in runs with wrong clocks. | 1,159 answers, by up to 199 s, and 1 directed case | Known and open, and partly [a recorded cost](bugs/wrong-date-spoiled-lsn-at.md). Each missed commit was made during or after a fault of a clock; we did not trace them further. The new owner of the directed case now counts its undated commits. |
| The same, with right clocks, in the run with rollbacks. | 4 answers of two tenants, by up to 10 s | A cost of [dating an inherited commit by `Last-Modified`](bugs/lsn-at-too-new.md). Each missed commit was the last before a rollback, and putting its index back gave that index a later date. |

The check allows two things that it saw. It counted 896 reads that were refused as `overloaded` while nothing had failed, apart from local disks.
And two servers exited 28 times at their start while the store refused their clocks as too far off, which is documented.

The cases that first showed 52 of the bugs were run again too: all that lost data or gave a wrong answer, all of the controller, the clients and SQLite, and five
of hostile clients. 51 passed. The other shows the two open differences between a tenant and a plain SQLite file: a restore over a tenant, and a transaction that writes
two attached files. SQLite's 16 cases were repeated at `5102aec`, after one more fix to the extension, with the same results.

## The unchanged check, after the last fixes

Somebody who wrote none of the code ran the unchanged check once more at `d3540df`, on fresh seeds (339425909, 715901458, 974057927 and 626537467): in 817 s of faults,
with 11,950,261 pages checked and 175,934 appends acknowledged, no page was wrong and no durable log was lost, and 16 of the 19 directed cases and the first cases of nine fixed bugs passed.
All four clusters broke a promise, and the known and open bugs explain the three directed cases (a hung disk twice, and a start on a full disk), 7 reads that failed on frozen disks, and 54,130 packed pages whose base was in the middle of an entry.
Two violations are not among the known issues: one tenant seemed to take no log for 48 s, which is an error of the check, since it ignored 414 appends that its own client with an old route had had acknowledged meanwhile;
and one server could not be filled, because an unanswered removal, asked for while etcd was failing, ended 24 s after the restarted server had registered again (no fill had called it off, so [that is no bug](bugs/README.md#the-controller)).

## Both forms, after the fixes for disks, uploads, compaction, clocks and floors

Somebody who wrote none of these fixes repeated the unchanged check three times as they landed, and extended it again. The builds were release builds, and every seed was fresh.
The machine had 32 cores and a load average of 94 to 364. **No page was wrong, no durable log was lost, and no server of 500 MB or more passed its memory.** The check found one new wrong answer, of `lsn-at`.

| Check | Commit | Clusters | Seconds of faults | Faults | Pages checked | Appends acknowledged | Routes | Answers of `lsn-at` |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Unchanged | `0bbb80f` | 4 | 800 | 479 | 6,174,822 | 118,856 | 80,499 | 5,567 |
| Unchanged | `f4cb674` | 4 | 817 | 482 | 6,338,809 | 120,187 | 85,787 | 6,232 |
| Unchanged | `c7272a3` | 4 | 763 | 456 | 7,018,598 | 125,596 | 81,438 | 5,467 |
| Extended | `0bbb80f` (8 clusters), `589ebd9` (8), `f4cb674` (4), `c7272a3` (3) | 23 | 3,556 | 1,127 | 9,260,918 | 358,797 | 92,419 | 58,872 |

None of the three unchanged runs passed as a whole. Each time 18 of the 19 directed cases passed, among them those of a hung disk and a full one, and no packed page had a bad base.
One more extended cluster passed, but is not counted, since a slip in its options left out its rollbacks.

The extension adds these faults. Some clusters had one or two kinds and next to nothing else, so that other faults could not excuse a failure.

- 147 hangs of a server's block device, wholly or for writes, of which 66 lasted long enough for a failover.
- 30 outages of the store beside six bulk writers on servers of 500 MB, which took 48 appends of 66 MB. The highest peak of memory was 428 MB.
- 36 spells in which the uploads of some tenants were stuck, and 32 in which the store refused some layers.
- 21 spells in which the store was away for 1 s in every 4, while compactions were asked for.
- 9 spells of wrong clocks, beside retention of 5 s and more. No history expired early.
- 24 indexes that were rolled back, 16 of them with the records lost, and 6 of those with every server's directory lost too. None was adopted.

| Violation | How often | Cause |
|---|---|---|
| **A wrong answer.** `lsn-at` became too new for times at which every clock had been right. | 8 answers, and a directed case twice of twice | **New.** The next owner started with both clocks behind. When they reached the former owner's time, the last stamp was still a second ahead, so it was dated anew by measured time and outdid the true stamps before it. [Fixed](bugs/new-owner-dated-earlier-commits-anew.md) in `ce4639c`. |
| A read of a tenant on a sound server was refused for up to 2 s. | 21 reads, 11 of them in the unchanged check | **New.** A move to a server whose disk had stalled was accepted, and a failover at once undid it. The tenant then waited for a lease. [Fixed](bugs/move-to-a-stalled-disk-was-undone.md) in `ce4639c`. |
| `lsn-at` was too new, by up to 31 s. | 99 answers | [Known, and given up](bugs/lsn-at-cannot-know-the-time.md): the server that made each commit had started with both clocks behind. |
| `lsn-at` was too old by more than a tenth of the time's age, by up to 30 s, and did not refuse. | 140 answers, and two directed cases | Known, and given up: an error of under a minute is taken for skew. For 25 answers every clock was right, and an index had been put back, which renewed its date. The other 115 missed commits that were made while a clock was wrong; we did not trace each further. |
| The directed case of a lost only copy could not set itself up. | all three runs | It needs a server of 500 MB to take 164 MB of one tenant's log in an outage. Log [no longer spills to the disk](bugs/uploads-were-read-from-the-disk.md), so the writer is held back after 41 MB. The case passes with 1,500 MB, and at 500 MB if the writer may be held back. |
| Sweeps left objects that no index names, 90 s after the read-back. | 2 clusters, one of them in the unchanged check | The check does not wait for compaction. Each was a flooding tenant with layers of 64 KiB. In a run made to trace that, compaction went on for 290 s after the last append, the objects were its outputs and the inputs that it held, and the bucket was clean when it ended. The two clusters fit that, but were not watched to the end. |
| A read was refused with no fault on record. | 1 read of the unchanged check | The check's own forced move of that tenant took 4.7 s, at a load average of 287, and the read waited only 1 s for the attach. |
| The same. | 1 read, and 1 in the tracing run | Errors of the check: the store's fault began after the read was sent, and before it was answered. |
| A move and a deletion got final refusals. | 1 each | Errors of the extension. Its own forced move had overtaken the first, and the second repeated a deletion that had happened. |

The directed cases of the two new bugs pass at `2918d04`. No run with random faults was made after `c7272a3`.

The check allows reads that are refused as `overloaded` while nothing but a local disk has failed. It counted 1,051 unchanged, and 9,440 extended.

[The simulation](simulation.md) passed 8,951 fresh seeds from 4163568187000000 at `0bbb80f`, with debug assertions, and failed none. `scripts/check-sqlite 60` passed at `589ebd9`, with the seed 1943464186.
At `0bbb80f` we also ran the cases that first showed 48 bugs of memory, abuse and stuck work, and 47 passed. The other is [the small server that recovers slowly](bugs/a-small-server-stayed-collapsed.md),
which is known and open: 20% of its reads still failed 35 to 50 s after the burst.

## Both forms, after the seals and the line for large appends

Somebody who had written no fix ran these on debug builds. No page was wrong, no durable log was lost, and none of 30 rollbacks was adopted.
`6c154cf` has a change to compaction that has since been undone. No run has the last fix of the seals, `f28fbdf`.

| Check | Commit | Clusters | Without a violation | Faults | Pages checked |
|---|---|--:|--:|--:|--:|
| Unchanged | `840b51b` | 4 | 3 | 471 | 7,816,939 |
| Extended | `840b51b` | 6 | 3 | 301 | 1,861,131 |
| Extended | `6c154cf` | 9 | 5 | 444 | 3,537,496 |

| Violation | Count | Cause |
|---|--:|---|
| `lsn-at` was up to 25 s too old around faults of the clocks. | 721 | They were traced in groups. They fit the known doubt of under a minute, but **that outlasts its fault by an hour,** which is a new known issue. |
| It was too old after an index had been copied back. | 43 | A known issue. |
| It was too new. | 1 | A known issue: the server had started with both clocks behind. |
| A server could not be filled, in the unchanged check. | 1 | An error of the check. A restored backup revived a removal that had been called off. Which backup it was is inferred from sizes. |
| A move and a read were refused. | 1 each | Errors of the check, whose own forced move and cut overlapped them. |

Of the directed cases, 18 of 19 held. That of a lost only copy still cannot set itself up. Its two replacements pass, and the checker, who had not written them,
accepts them together: the one with more memory is as strict, and the other alone is weaker. The simulation passed 2,000 fresh seeds from 5009458893000000, half on each commit.

## Both forms, after appends were written through

Somebody who had written no fix ran these on debug builds and fresh seeds, at load averages of up to 200 on 32 cores. No page was wrong, no durable log was lost, and no new bug was found.

| Check | Commit | Clusters | Without a violation | Faults | Pages checked | Appends acknowledged |
|---|---|--:|--:|--:|--:|--:|
| Unchanged | `1b28078` | 4 | 3 | 508 | 5,909,541 | 123,669 |
| Unchanged | `bcd1cf6` | 4 | 4 | 536 | 6,511,812 | 115,963 |
| Unchanged | `b952a18` | 4 | 4 | 531 | 7,782,684 | 135,186 |
| Extended | `1b28078` | 17 | 10 | 813 | 5,460,405 | 178,853 |
| Extended | `bcd1cf6` | 6 | 2 | 347 | 2,487,598 | 66,731 |
| Extended | `b952a18` | 3 | 1 | 79 | 1,700,268 | 51,756 |
| Extended, with half the time of faults | `485c7ee` | 6 | 5 | 142 | 1,361,798 | 33,485 |

None of the unchanged runs passed as a whole. Each time 18 of the 19 directed cases held, and that of a lost only copy could not set itself up. Writing through does not change that,
since it acknowledges nothing in an outage. The case's two replacements pass at `1b28078` and `b952a18`.

The extension adds these requests and faults. On a build from before their fixes, it finds the bugs of the forced deletion, the late note and the early fill. We did not try the others there.

- 2,508 appends of over 0.5 MB that were durable when they were acknowledged, nearly all of them on servers with a small `--max-undurable-mb`, which [writes them through](bugs/an-append-without-room-was-never-taken.md).
  A directed case also holds such an append's upload, commit, answer or marker, and then kills, freezes or replaces the owner, stops the store, or sends a rival append. All 20 combinations held at three commits.
- 30 forced deletions of a tenant whose index had been rolled back, and 24 other rollbacks. No old index was served.
- 23 names that a restore took out, and that were created again before their former owner came back with its note.
- 50 starts without the disk. Each server wrote to its disk within 12 s of the repair.
- 12 spells in which the store refused every layer of some or all tenants.
- 15 freezes of one member of etcd. The longest time without a lookup was 3.05 s.
- 67 rolling restarts whose fill did not wait for the new run.
- 21 steps of the clocks by 2 to 50 s, 125 seals that were garbled into other numbers, and three clusters with `layer_bytes` of 1 to 16,384.

| Violation | Count | Cause |
|---|--:|---|
| In the unchanged check, seven tenants made no progress for up to 102 s, and two reads were refused. | 1 cluster | etcd had no quorum, although only one member was down on purpose. The other two timed out on each other through the check's relay, at a load average near 200. That the relay was starved is inferred: the check's own restart of that member also took 39 s. Without load, a lost quorum raises the cluster's connections only from 18 to 22 a second. All recovered once etcd had. |
| `lsn-at` was too new, by up to 7 s. | 10 | A known issue: the server had started with both clocks behind. |
| It was too old, by up to 16 s. | 15 | A known issue: the index had been copied back within a minute of that commit. |
| It was too old by 3 s. | 1 | The commit came just as both clocks returned from being 2 s ahead. That fits a known issue, but was not reproduced. |
| A read ahead of the log was `unavailable`, and not `not_yet_ingested`. | 8 | An append that was written through was being committed. [The protocol](../docs/protocol.md) says so, and the check does not know it yet. |
| Reads waited in vain for a former owner's lease, during a rolling restart. | 4 | The check's own forced move came 8 ms after another attach. The wait of 2.1 s is documented. |
| Reads were refused during a failover from a hung disk. | 2 | The attach took 2 s, and the reads waited for 1 s. Another tenant's attach at the same server took under 0.3 s, so we infer a stalled request to the store. |
| A read was refused with no fault on record. | 1 | An error of the check: the store's fault began after the read was sent. |

The check allows reads that are refused as `overloaded`. It counted 1,811 unchanged, and 2,352 extended. We looked at those of the rolling restarts. Nearly all came during or just after a flood of waiting reads by another client, and a run without such clients had none.
Servers whose devices hung dropped 13 local files with bad checksums, as they had in earlier runs. Those were [downloads that the store's faults had garbled](bugs/README.md#the-local-disk).

## Both forms, after floors were kept for each origin

Somebody who had written no fix ran these on release builds of `85d1db8` and fresh seeds, at load averages of 60 to 170 on 32 cores. **In the runs with random faults no page was wrong and no durable log was lost.**
The directed cases found two new bugs, which stop work or refuse a sound tenant.

| Check | Commit | Clusters | Without a violation | Seconds of faults | Faults | Pages checked | Appends acknowledged | Routes | Answers of `lsn-at` |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Unchanged | `85d1db8` | 4 | 3 | 795 | 492 | 9,549,284 | 167,359 | 91,833 | 6,324 |
| Extended | `85d1db8` | 21 | 13 | 3,401 | 1,412 | 15,926,351 | 319,224 | 104,638 | 8,266 |

The unchanged check did not pass as a whole (seeds 1817686588, 325369106, 1269783042 and 1610624880). 18 of its 19 directed cases held, and that of a lost only copy could not set itself up, as before.
Its two replacements were not run. One more extended cluster is not counted, since a slip in its options gave it a store that the servers rightly refused.

The extension adds these requests and faults. It was not tried on builds from before the fixes.

- 98 spells in which the uploads, downloads or deletions of some tenants were stuck, beside appends that were written through, long chains, and reads that allowed 30 s.
- 169 spells in which a few requests for indexes, markers, announcements, layers or heat maps landed long after their repeats.
- 77 spells of a gateway's own answers, redirects, short listings or locked objects. One cluster's store sent no request ids.
- 20 indexes that were rolled back, damaged or removed, 5 of them with the records and every directory lost. None was adopted.
- 53 spells in which layers or chunks were damaged or missing in the bucket, beside compactions and moves, and were then put back. Nothing was skipped.
- 21 addresses that led to another server, 24 second processes with a server's id, and 30 stops or pauses of every server at once.
- 22 hangs or failures of a block device, and 9 disks that were unmounted under their servers.
- 18 steps of the store's clock or of all clocks, and 38 scrubs beside the load.
- 134 calls of `accept-rollback` for sound tenants, 607 changes of settings, most of them of retention, and 1,221 deletions, of which about half were forced.
- Clusters with the ends of the settings' ranges, and one with a failover after 1.3 s.

| Violation | Count | Cause |
|---|--:|---|
| A server that could use only part of the store stayed `well`, and its tenants were not read, saved or attached for the 60 s that we waited. | 4 kinds of fault, each at least twice | [A new bug](bugs/a-narrow-path-to-the-store-passed-its-trial.md). The trial of the store writes 49 bytes, reads no whole body and lists nothing, and its success outweighs the failures of real requests. |
| One flipped bit in the lone controller's database made a sound tenant `corrupt`. Other damage made it panic or exit at every start, and a full or failing disk ended it. | 6 kinds of fault, each at least twice | [A new bug](bugs/damaged-records-were-believed.md). The records have no checksum that is checked after a clean stop, and a damaged file is not set aside. |
| Durable log was lost, or an earlier tenant was served, after a restore. | 3 directed cases | Known issues: no floor had survived; the two tenants were created within two minutes; the second restore deleted nothing. With any one floor, or two minutes apart, the restore was refused. |
| Log that a server on a replica had reported durable was not in the bucket. | 1 directed case | A known issue. |
| A garbled append without a digest was taken. | 1 directed case | A known issue. |
| A living tenant was denied, after a server with a mistyped prefix had been admitted. | 1 directed case | A known issue. |
| `lsn-at` was too old, by up to 8 s, after an index had been copied back. | 8 | A known issue: the copy came within a minute of that commit. Four of the answers were traced to their commits. |
| It was too old, by up to 10 s, around faults of the clocks. | 6 | A known issue: the server's clock and the store's were both ahead. Five were traced, and the sixth came within a second of two of them. |
| A server could not be filled, in the unchanged check. | 1 | A removal that had not been answered ended 6 s after the restarted server had registered. That has been seen before, and is no bug. |
| The same, in the extended check. | 1 | Old records brought back a removal, which is documented. That the copy was from the middle of that removal is inferred from the times. |
| A read was refused with no fault on record. | 1 | An error of the check: the fault began just after the read was sent. The extension now allows for that. |
| The same. | 1 | Its request was cut off, at a server to which the extension had given a timeout of 30 ms, below the store's usual delays. We infer that the retries ran out. It did not recur with 150 ms. |
| An append was a `conflict` whose marks were those that it named. | 2 | An error of the extension. It had overtaken the append before it, which the protocol allows. |
| Sweeps left objects that no index names. | 1 cluster | They fit a compaction with `layer_bytes` of 1 that was still under way, and were not watched to the end. The extension now waits, and the next such cluster was clean. |

The directed cases of the fixes for a late note, a second restore, a stuck upload, seals without HEADs, a failover without room and a forced deletion without room held. So did late creations and deletions, rebalancing,
seven kinds of trouble at the store for everybody, an etcd over its quota, and logs that could not be written. The known restart beside tenants without room did not show, since our indexes did not fill the limit.
The known issues of abuse, overload and SQLite were not set up.

The two history checks of the suite now each run in a process of their own, since together they came near the limit on open files. Somebody who had not made that change found them as strict:
with a server that cannot be restarted, both fail.

The check allows reads that are refused as `overloaded`. It counted 580 unchanged, and 339 extended. A server exited 9 times at its start while its clock was far off, which is documented.

## Both forms, after the last fixes

Somebody who had written no fix ran these on release builds and fresh seeds, at load averages of up to 200 on 32 cores. **In the runs with random faults no page was wrong and no durable log was lost.**
They found that a tenant with small layers can be held for a whole compaction, which is older than the last fixes.

| Check | Commit | Clusters | Without a violation | Seconds of faults | Faults | Pages checked | Appends acknowledged | Routes | Answers of `lsn-at` |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Unchanged | `013aa9f` | 12 | 9 | 2,449 | 1,527 | 26,470,612 | 436,595 | 275,828 | 16,553 |
| Unchanged | `ba86bc0` | 4 | 3 | 798 | 502 | 7,304,873 | 122,589 | 85,646 | 5,203 |
| Extended | `013aa9f` | 5 | 3 | 890 | 323 | 3,591,234 | 116,058 | 37,965 | 2,973 |
| Extended | `ba86bc0` | 3 | 2 | 525 | 185 | 2,774,806 | 55,298 | 15,007 | 1,492 |

None of the four unchanged runs passed as a whole. Each time 18 of the 19 directed cases held, and that of a lost only copy could not set itself up, as before. With 1,500 MB it passes. Its other replacement was not run.
The clusters with violations had the seeds 57167246, 1283252977, 1996030119 and 2036034814. Two clusters that repeated the third seed, one of them at `85d1db8`, had none and are not counted.

The extension now also has these requests and faults. They were not tried on builds from before the fixes.

- 6,213 flipped bits between SQLite and the servers, without TLS, beside 1,785 commits.
- 34 times that the lone controller's database was flipped, zeroed or truncated.
- 129 calls of `accept-rollback` without a ticket, beside 9 indexes that were rolled back, damaged or removed. None was adopted.
- 4 spells in which one server could use only part of the store, and 4 disks that were unmounted and mounted again.
- Directed cases of late requests for settings, late and failed acceptances, a note after another attach, and an old tombstone over a later tenant. All held on both commits.

| Violation | Count | Cause |
|---|--:|---|
| In the unchanged check, a flooding tenant took no log for 36 s with no fault. | 1 | [New, and open](bugs/a-tenant-is-held-for-a-whole-compaction.md). It was held for its compaction, and a job commits only at its end. With layers of 64 KiB and no faults beyond the store's usual weather, the longest holds were 105 s and 18 s, and 93 s at `85d1db8`. Uploads went on throughout. That the first event was the same is inferred. |
| Reads were refused with no fault on record, while their tenant waited for its former owner's lease. | 7 reads, in 2 clusters | They allowed at most 1 s. Six came during the check's own forced move, which overtook another move. The seventh allowed 0.2 s, and came 0.6 s after a server with a frozen disk had been failed over. We infer that its tenant was among those moved. |
| The same, since an object kept arriving damaged. | 1 | An error of the unchanged check: the store began to garble replies just as the read was sent. |
| A server exited at its start. | 1 | The check took its descriptors away 0.1 s after starting it, so it could not listen. |
| A server could not be filled. | 1 | Old records brought back its removal, which is documented. That the backup was from between that removal and its next registration is inferred from the times. |
| `lsn-at` was too old after an index had been copied back. | 8 | A known issue: the copy came within a minute of the commit. Three of the answers were looked at. |
| A server wrote over an index that had been rolled back. | 1 | A held copy of its newest commit landed, since the rollback had made its condition true again. It wrote that same root, so nothing was lost. |
| A throttled server was failed over, one whose listings hung was not, and a lone controller exited on a full or read-only disk. | 4 directed cases | Known issues. |
| A restore with no floor, an earlier tenant within two minutes, a garbled append without a digest, and a mistyped prefix went unnoticed. | 4 directed cases | Known issues. A server on a replica, and an earlier tenant that is copied over a new one, are now refused. |

The fix that [grants no second loan in an outage](bugs/a-second-loan-held-modest-tenants.md) was attacked with 120,000 tiny appends beside four large senders, for 150 s. It holds if the store is down, and is incomplete if only layers hang.
No run passed 420 MB of 500, and all tiny appends that were taken became durable.

| The store | Tiny appends refused at `013aa9f`, by run | At `85d1db8` |
|---|---|---|
| is down | 0, 0 | 0 |
| answers nothing | 0 | 0 |
| answers nothing about layers | 4,000, 0, 0, 0, 16,000, 0 | 0, 0, 0, 0, 0 |
| answers nothing about the large senders' layers, and then goes down | 4,000 | 20,000 |

The check allows reads that are refused as `overloaded`. It counted 1,566 unchanged, and 376 extended.

At `b526380`, `scripts/check-promises 1800` had no violation on either cluster (seed 2749608286), and `scripts/check-sqlite 600` passed (seed 154714149, 9,080 transfers).
After `ba86bc0`, one part of that commit was [undone](bugs/a-late-note-was-dropped-before-the-census.md#a-note-that-a-leader-had-acknowledged), which put that file back as it was at `013aa9f`.

## Both forms, with threads that stop

Somebody who had written no fix ran these once, on the release build of `42adfe8` and fresh seeds, at load averages of up to 175 on 32 cores. **In the runs with random faults no page was wrong and no durable log was lost.**

| Check | Clusters | Without a violation | Seconds of faults | Faults | Pages checked | Appends acknowledged | Routes | Answers of `lsn-at` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Unchanged | 4 | 4 | 794 | 541 | 8,190,594 | 139,888 | 91,272 | 5,455 |
| Extended | 16 | 13 | 2,918 | 1,324 | 14,900,067 | 330,228 | 92,449 | 6,967 |

The unchanged check did not pass as a whole. 18 of its 19 directed cases held, and that of a lost only copy could not set itself up, as before: a server of 500 MB does not take its 164 MB of log in an outage. With 1,500 MB it passes.
Its seeds were 284882291, 803064084, 1631111507 and 37843455. Its faults include 26 restarts after exits that the check allows: etcd's, or a server's that starts with a clock far off.

The extension now also has these faults, most of them from the last entries of the list of bugs. They were not tried on builds from before the fixes.

- 4 spells in which only layers hung, 5 of a store that took 1.5 s and cut listings short, and 3 in which it throttled all servers alike.
- 8 restarts of the leader while attaches were held, and 3 while reads of one tombstone hung.
- 3 restarts with an endpoint that might be spelt anew, beside a slow store; 3 crash loops; 3 spells of `accept-rollback` while listings hung.
- 7,416 stops of one running thread of a server or a controller, for 3 ms to 2.6 s, in 369 spells. Each spell counts as one fault, and excuses delays.

Its five directed cases for recent fixes held. Its other directed cases, those of known issues too, and the clusters `names-etcd`, `addresses`, `devices` and `settings` were not run.

| Violation, all in the extension | Count | Cause |
|---|--:|---|
| Reads that allowed 1 s were refused with no fault that excuses it (seed 642841377). | 4 reads | The check's own `accept-rollback` attached the tenant again, and 1.6 s later its server was failed over for a disk that had been frozen for over 30 s. Both are documented. The three reads that were looked at waited for that attach or for the former lease. |
| The same (seed 1558624776). | 2 reads | They came 0.2 s after such a failover, whose attach took 2 s. We infer that a request met the store's standing faults. |
| `lsn-at` was too old (seed 657785786). | 1 | A known issue: the index was copied back about 14 s after its last commit. |

The check allows reads that are refused as `overloaded`. It counted 332 unchanged, and 459 extended, the latter all on servers of 64 and 120 MB.

A directed search found one bug, which [cost only space](bugs/one-index-stopped-all-deletions.md).

The suite's own history check once failed on the cluster with etcd, at a load average of about 190 on 32 cores. It broke no promise, but in 11 minutes had checked no route during a drain, which its coverage demands.
The leader had changed over 20 times, and only one drain had been answered. The test is unchanged.

## Both forms, after deletions came to need a ticket

Somebody who had written no fix ran these once, on the release build of `e1dd3db` and fresh seeds, at load averages of up to 192 on 32 cores. **In the runs with random faults no page was wrong and no durable log was lost.**

| Check | Clusters | Without a violation | Seconds of faults | Faults | Pages checked | Appends acknowledged | Routes | Answers of `lsn-at` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Unchanged | 4 | 4 | 789 | 540 | 7,932,476 | 138,617 | 103,572 | 5,658 |
| Extended | 4 | 3 | 632 | 365 | 1,873,112 | 77,453 | 30,975 | 2,047 |

The unchanged check did not pass as a whole. 18 of its 19 directed cases held, and that of a lost only copy could not set itself up, as before: a server of 500 MB holds its writer back after 41 of 164 MB of log in an outage. With 1,500 MB it passes.
Its seeds were 405441648, 1683644850, 890453725 and 1752100428. Its faults include 37 restarts after exits that the check allows: etcd's, or a server's that starts with a clock far off.

The extended clusters were `latest-etcd` (seed 292625197), `names` (92722951), `names-etcd` (839609631) and `replays` (1867893463). Its five directed cases for earlier fixes held. Its other clusters and directed cases were not run.

| Violation, in the extension | Count | Cause |
|---|--:|---|
| `lsn-at` was too old (seed 1867893463). | 1 | The system's, and a known issue: the index was copied back about 9 s after its last commit. |

The check allows reads that are refused as `overloaded`. It counted 333 unchanged, and none extended.

Eight scripts that had shown bugs since `42adfe8` were run again. Six passed unchanged. The other two could not set themselves up, and passed once they had been adapted:

| Script | Why it could not | Adapted |
|---|---|---|
| A late deletion of a restored tenant | Its first deletion follows no redirect. | It follows the redirect, and later repeats both requests. It passes in four variants, and fails at `42adfe8`. |
| A late forced deletion of a restored tenant | It waits for a ticket to delete a deleted name, which now gets `no_such_tenant` at once. | It holds a request that was sent while the tenant lived, and passes in both variants. That is weaker, since the tombstone alone ends that ticket. The original still fails on a build from before the fix. |

Two more scripts, of a deletion that was redirected for ever and of a forced one that outlived its ticket, passed unchanged.

The new redirects needed no change to either check, whose client already follows them. 428 deletions were confirmed unchanged and 750 extended, and no violation named a loop.
In a directed case, a `horizon` that was sent straight to the owner took one redirect and needed no controller, and old requests of both kinds spared a later tenant of the name.

Two things differ from the frozen list, and lose no data. "Redirects cannot loop" (P73) no longer holds for a caller that takes over 10 s to follow each redirect of a deletion: at 11 s it got four in a row, and deleted nothing.
And a caller that follows no redirect can no longer delete a tenant, or raise a horizon at the owner without naming the incarnation. For deletions, both are [a recorded cost](bugs/a-late-deletion-deleted-a-restored-tenant.md#what-it-cost).

At `cc0f6e0`, `scripts/check-promises 1800` (seed 3230188080) ran at load averages of 100 to 190, and **failed** on the cluster with a lone controller. No page was wrong and no durable log was lost.

| Violation | Cause |
|---|---|
| A route named a drained server. | [New, and open](bugs/drain-answered-from-unchecked-records.md#a-second-case-which-was-fixed-later): the drain of a server that was cut off was answered from old records. |
| One tenant did not answer within 120 s while it was flushed, read back and compacted at the end. | Its layers are of 16 KiB, and the store shows over 1,400 of them written in the last minute before that deadline. We infer that the compaction which the check asks for was [slow with such layers](bugs/a-tenant-is-held-for-a-whole-compaction.md), and not stuck. The tenant then came back from the store and failed over. |

Its second half, on etcd, was stopped after 11 minutes to free the machine, and has no verdict.
