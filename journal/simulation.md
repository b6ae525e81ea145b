# The deterministic simulation

The history check runs real processes, so it tries a few hundred faults a minute and cannot repeat a
failure. We wanted millions of faults, the ones that real processes cannot be given (power cuts, clock
jumps), and failures that replay. The aim was 100,000 seeds, so a seed had to cost well under a second.

## What is real

Three seams let the same code run in both worlds: `Network` (listen, connect, HTTP), `FileSystem`
under the cache's own naming and syncing, and the `Bucket` that was already there. A server is
assembled from its `Surroundings`, which name its runtimes, so here one runtime does everything.
On the real read path this costs a branch for each call on a socket.

`reqwest` cannot be given another connector. It still builds every request, and the simulation sends
it through the pool that `reqwest` itself is made of. etcd is simulated at its JSON gateway and not at
`Storage`, so the controller's real election, lease and guarded saves run.

## Our own scheduler, not `turmoil`

We did not try `turmoil`; this is from its design. It steps every machine on every tick, so a run
costs machines times simulated milliseconds even when nothing happens, and our runs are mostly waiting
for leases and failovers. One shared runtime would skip idle time, but cannot kill or pause one
process's tasks. So each process has a paused Tokio runtime of its own, as in `turmoil`, but gets a
turn only when something arrives for it or when it has fallen 10 to 50 ms behind. That is 120 lines.
A timer may therefore be that late, which a real one may be too.

## One seed, one run

Tokio seeds `select!` from `std`'s random hash keys, and neither takes a seed on stable Rust. The
simulation's binary defines `getrandom` itself, and each seed gets a fresh process, which also resets
every static and thread-local. That left 4 of the first 40 seeds differing between runs. `foldhash` and
`quick_cache` seed themselves from addresses, and three places depended on their order: the host's
tenants, the heat tally and the cache of descriptors. With those fixed, 60 of 60 repeated.
A fourth turned up when the simulation began to read `/metrics`, whose gauge of resident memory came
from the real process. The test that seeds replay caught it. Seeds that failed on other machines
have all replayed here.

## 100,000 seeds

Seeds 0 to 99,999 pass at `6dbb27d`. They took 143 s on 16 machines of 8 cores, about 0.16 s of
a core each. They simulated 42 days, with 1.3 million attaches, 13 million commits and 2.5 million
compactions, and checked 120 million pages and 31 million reports of marks.

There were 2,447,846 faults of the 42 kinds in `faults.rs`: at least 56,942 of each, in at least
14,988 seeds. Those, and each seed's everyday weather, struck single calls as follows.

| Fault | Times | In seeds |
|---|--:|--:|
| disk: a call failed | 689,190 | 7,722 |
| disk: a change of a name undone | 2,677,012 | 34,509 |
| disk: a file damaged | 354,449 | 10,539 |
| disk: a file torn | 191,111 | 18,261 |
| disk: a write found it full | 625,702 | 7,372 |
| disk: a write garbled | 261,270 | 6,850 |
| network: bytes sent again | 1,206,003 | 38,796 |
| store: a body cut | 448,639 | 34,844 |
| store: a body garbled | 452,619 | 35,130 |
| store: a reply lost | 230,184 | 26,571 |
| store: a request lost | 805,650 | 36,836 |
| store: a request refused | 4,618,442 | 50,714 |
| store: a request stalled | 558,254 | 39,395 |
| store: a write found it full | 1,112,877 | 11,234 |
| store: an error before the effect | 1,223,349 | 43,543 |
| store: an error, and the effect all the same | 610,985 | 41,640 |
| store: conditions ignored at the start | 2,015 | 2,015 |

Rare branches are counted from outside: by what the store and the clients see, by log lines, and by
the servers' own counters.

| Branch | Times | In seeds |
|---|--:|--:|
| a compaction failed | 9,621 | 5,538 |
| a controller found tenants that it did not know | 26,547 | 17,635 |
| a damaged local copy was dropped | 376,561 | 38,907 |
| a deletion landed after its sender had given up | 32,125 | 18,422 |
| a failover | 25,917 | 20,224 |
| a file was evicted for room | 2,109,334 | 20,706 |
| a leader stepped down | 106,611 | 57,307 |
| a local copy could not be removed | 76,796 | 5,350 |
| a long chain was cut | 423,828 | 73,114 |
| a move went on without its flush | 26,687 | 19,272 |
| a multipart upload | 300,686 | 44,488 |
| a replaced owner answered a read | 207,325 | 44,931 |
| a replaced owner reported its marks | 206,323 | 46,679 |
| a server did without its disk | 39,171 | 13,386 |
| a server refused a store that ignores conditions | 16,461 | 2,014 |
| a server took the store for down | 38,193 | 15,863 |
| a slow fetch was hedged | 608,053 | 47,259 |
| an append to another history was refused | 2,268,789 | 71,223 |
| an append was held back | 338,584 | 36,967 |
| an attach left acknowledged log behind | 203,344 | 72,317 |
| an index with chunks | 147,833 | 4,209 |
| an index write landed after its sender had given up | 120,472 | 39,336 |
| an index write refused because another had won | 278,460 | 68,343 |
| an index write refused because it had landed already | 152,055 | 38,134 |
| an only copy was lost, and its attachment given up | 1,115 | 545 |
| an owner found itself fenced | 149,157 | 57,512 |
| an upload landed after its sender had given up | 560,090 | 70,064 |
| retention moved a horizon | 1,812,463 | 58,689 |

## What it found

Eight bugs, which [bugs.md](bugs/README.md#found-by-the-simulation) lists. Seven were in the controller's
dealings with servers and clients, and none in the index protocol. It also met two that the history
check had found minutes before. Five batches of 100,000 were run: 7 seeds failed in the first, 19 in
the second after the network had been made crueller, 2 in the third and none in the last two, at `63ac5ae` and
`6dbb27d`. Between those two a fresh seed found [the eighth bug](bugs/README.md#an-attach-from-a-forgotten-term), which the
fourth batch had missed. So a batch that passes does not rule out a bug as rare as that.

The worst bug did not show in the first 100,000. From reading the code we suspected that a deletion
which its client had given up could arrive after the name was in use again. Our network delivered a
request together with its sender's close, and `hyper` then seems to drop the request. Once the two
could arrive apart, one seed in 300 lost a tenant. The first fix left a gap, which about one in 6,000 found.

Three times the check was wrong and not the system. It demanded that the owner before a forced move
let go unasked, though nobody tells it; now it is asked for the newer generation and must let go then.
It demanded that a `clientless` server be well within two minutes, though it rests for five; now it is
filled, as an operator is told to do, and must be well within the same two. And the model took two equal entries
for different ones.

## Planted bugs

Each is a patch in `crates/sim/planted`. `scripts/plant-bugs` applies them one at a time to a copy of
the sources and runs three checks: the simulation from seed 0; the tests of `layer`, `remote`,
`residency`, `tenant` and `client`, which take half a minute; and one 60 s run of the history check.
These are from 8 cores, at `9493fb1`. With nothing planted, the simulation and the history check
passed. One test of bundles failed regardless, and is not counted.

| Bug | First seed | After | Rule | Tests that fail | History check |
|---|--:|--:|---|--:|---|
| Report durable before the commit | 0 | 0.1 s | *Durability* | 16 | caught |
| Delete before the commit | 0 | 0.2 s | *Bucket* | 6, and a hang | stopped by us before a verdict |
| Take a fresh token | 0 | 0.6 s | *Fencing* | 6 | caught |
| Skip a missing layer | 2 | 1.5 s | *ExactReads* | 5 | in one run of two |
| Skip a checksum | 7 | 1.0 s | *RetryableRefusals* | 12 | caught |
| Read an entry past the position | 1 | 0.3 s | *ExactReads* | 31 | caught |
| Let the horizon fall | 2 | 0.9 s | *Horizon* | 3 | caught once, hung once |
| Keep a cache across attachments | 2 | 0.8 s | *ExactReads* | 7 | caught |
| Take a refused commit for a success | 0 | 0.5 s | *Horizon* | 5 | caught |
| Retain by one clock | 7 | 0.9 s | *Horizon* | 2 | missed |
| Sweep uploads that await their commit | 8 | 0.8 s | *Bucket* | 4 | in one run of two |
| Attach over an equal generation | 284 | 15 s | *Fencing* | 2 | missed |
| Upload a layer without checking it | 375 | 15 s | *RetryableRefusals* | 2 | missed |
| Trust a stale route at a bare position | 393 | 18 s | *ExactReads* | 0 | caught |

The model of the index protocol runs none of this code, so no patch can reach it. It has its own
planted flaws in `crates/model/src/flaw.rs`, among them the first four, the horizon's fall, the refused
commit, the sweep and the equal generation.

At first the simulation missed the unchecked upload in 2,500 seeds: a file had to rot in the moment
between its write and its upload. Disks can now garble what they write. The stale route took 1,576
seeds, because every reader soon learned the new generation from some position. Now half never get one.

A review of the recovery stage found it looser than it need be in one place. Once a name had been moved by force, every
server was asked for its new generation, which would hide a stale owner that an ordinary move of that name had left.
Now only a server whose last attachment such a move displaced is asked. We first took that to be the index's owner, and
one seed of 3,000 failed: the displaced owner's attach had landed a second after the move. It is the owner on record that
goes untold, so the controller now logs whom it displaces, and the simulation listens. With that check, and the fixes for
[late deletions](bugs/README.md#a-detach-or-a-deletion-from-a-forgotten-term), seeds 100,000 to 199,999 pass at `019b8d4`.

A second review agreed that the check was wrong there, and not the system: the protocol says that the old owner is not told of a move
by force, whenever its attach lands. But the excuse had come to rest on the controller's word alone. Now an operator must have asked too.

## Clients that write and then read

The simulation missed [a bug that gave wrong bytes](bugs/README.md#from-a-review-of-the-clients) in more than 100,000 seeds, because
each of its clients either wrote or read, and the bug lay in what the library remembered of its own appends. Now every
library writer also reads at bare positions with the same handle, and a tenant with rivals has a *compute*, which writes
beside them through the library and then reads for a while. A compute keeps one client for the whole run, and sometimes
makes a new handle on it.

With the bug planted again (`trust-own-appends.patch`), the first version failed at seed 11. That was luck: after other
changes had shuffled the seeds, it missed the bug in 3,000. Its reads beyond its own log were refused, and each refusal
corrected its route. Now three computes in four keep within their own log, and *ExactReads* fails in 9 of the first 1,839
seeds, first in 277. Without the bug, seeds 0 to 2,499 pass. The history check has the same kind of client, but missed
the planted bug in a run of 60 s with each version.

## Images from kept pages

The load needed no change to reach them. Seeds 400,000 to 429,999 pass, with 79,825 such images in 13,337 seeds, and 346,266 blocks that
a flush put in the cache in 20,884. A fifteenth planted bug makes an image from a kept page that has moved past its position.
*ExactReads* catches it in 5 of the first 1,000 seeds, first in 211. We tried adding a tenant whose pages are all read at the tip all the
time. That made it 8, so we left it out.

## Repeated at `a3e1fb2`

Seeds 500,000 to 599,999 pass. They simulated 42 days, with 1.3 million attaches, 13 million commits and 2.3 million compactions, and
checked 120 million pages and 31 million reports of marks. There were 2,438,706 faults of the 42 kinds, at least 56,739 of each.
Images were made from kept pages 259,655 times, in 43,819 seeds.

With nothing planted, all three checks passed. The simulation caught 14 of the 15 planted bugs, each within 5 s. It **missed** the image
from a later page: seeds 0 to 2,999 passed with the same fingerprint as without the bug. One test and the history check caught that one.
The tests missed the stale route, and hung on the deletion before the commit. The history check missed the retention by one clock,
the missing layer and the unchecked upload, and took 547 s over the horizon's fall.

A snapshot lacks the pages that were first written after its list was made, and our tenants wrote to the same few pages from the start.
Now one seed in ten has a tenant that keeps beginning new pages, with a reader close behind. That caught the bug, unchanged, in 19 of the first 2,000 seeds.

## Routes

The history check found [an attach that outlived its leader](bugs/README.md#an-attach-that-outlived-its-leader), which hundreds of thousands of seeds had not.
The model had no rule on routes. Its clients used the library, which hides whether a route is confirmed, and it lets any generation answer
a bare position above the durable one. It also takes an attach whose commit waits for seconds, records that are lost just then, and a client that
goes on asking the announced owner.

| The code before the mend, with | Seeds that fail *Routes* |
|---|--:|
| the rule, a client that asks for routes, and one that waits for each announced owner | 2 of 20,000 |
| and a fault that holds a move's commit and loses the records | 3 of 2,000 |
| and that move never going to the owner, with any cut from the controllers outlasting the hold | 10 of 2,000 |

With the mend none fails. Each half of it is a planted bug. Serving without waiting for a heartbeat fails 4 of 2,000 seeds.
Not calling attaches off fails 29, of which 5 break *Routes* and the rest *Recovery*.

## Files that are written over

A real disk has spares only above 128 MB, so no seed had any. A simulated one now sets aside a third of its room, and one seed in 25
rewrites a tenant on disks that hold a few copies of it. There the power fails during a reuse, and blocks of the former layer stay.

No byte was wrong, but 24 of the first 100,000 seeds failed, on [two bugs](bugs/README.md#from-power-cuts-while-files-are-reused). Three of them passed their budget, so
the disk now fails any run in which a file that was written over gets its old name back. That catches the planted form of the bug at seed 33.

We also planted a checksum that leaves out the layer, expecting these seeds to catch it. The two of 2,000 that did were ordinary ones.
Probably the layers here differ too much in size to pass for each other. So a test of `residency` stages that power cut with layers of one size, and it does fail.

## Repeated at `aa9adf3`

Seeds 600,000 to 799,999 pass. The first half are those of which 24 had failed. They simulated 84 days, with 2.5 million attaches, 27 million commits and
4.8 million compactions, and checked 278 million pages, 65 million reports of marks and 25 million routes. There were 4,776,041 faults of 44 kinds, at least 92,735 of each.

| Branch | Times | In seeds |
|---|--:|--:|
| images were made from kept pages | 529,224 | 90,435 |
| an unconfirmed route named a replaced owner | 17,376 | 3,409 |
| an evicted file was written over | 27,694 | 6,308 |
| a reused file kept blocks of its former layer | 3,471 | 2,433 |

With nothing planted, all three checks passed. The simulation caught all 19 planted bugs, each within 24 s on 8 cores and by seed 527. These five are new, or had been missed:

| Bug | First seed | Rule | Tests | History check |
|---|--:|---|---|---|
| Make an image from a later page | 12 | *ExactReads* | caught | in one run of two |
| Serve an attach without a heartbeat | 280 | *Routes* | caught | missed |
| Go on with a former leader's attaches | 49 | *Routes* | only those of `promises/backup.rs` | missed |
| Reuse a file before its rename is synced | 33 | *Budgets* | missed | missed |
| Leave the layer out of a checksum | 230 | *ExactReads* | caught | missed |

Of the others, the tests missed the stale route and hung on the deletion before the commit. The history check missed the retention by one clock,
the missing layer, the equal generation and the sweep.

## A busy disk

New layers are left off the disk, and snapshots take turns, only above 20,000 reads of it a second. No seed came near that.
Now half of a server's runs draw a threshold of 0 or 3, and strata of any size or from 20 kB can be spared. Still no snapshot waited for another in 760 seeds,
nor when a plan had four growing tenants. One plan in 25 now has eight of them, on disks that are always busy, and there they meet.

At `6c92fa5`, seeds 800,000 to 819,999 pass.

| Branch | Times | In seeds |
|---|--:|--:|
| a flush was left off a busy disk | 710,013 | 11,179 |
| images were left off a busy disk | 6,407 | 1,844 |
| a snapshot waited for its turn | 835 | 326 |

The simulation still catches all 19 planted bugs. Seventeen fall by seed 134 and the unchecked upload at 1,052. But the checksum that leaves out the layer
lasted until seed 7,918 of the 10,000 that are tried, so another change could let it through. We have not measured whether that is chance or the files that are no longer written.

## Repeated at `34f0098`

Seeds 820,000 to 919,999 pass. They simulated 42 days, with 1.3 million attaches, 15 million commits and 2.0 million compactions, and checked 204 million pages,
40 million reports of marks and 14 million routes. There were 2,396,385 faults of 44 kinds, at least 47,506 of each.

| Branch | Times | In seeds |
|---|--:|--:|
| a flush was left off a busy disk | 3,556,749 | 56,593 |
| images were left off a busy disk | 31,652 | 9,388 |
| a snapshot waited for its turn | 4,208 | 1,575 |
| images were made from kept pages | 188,829 | 39,095 |
| an unconfirmed route named a replaced owner | 9,792 | 1,754 |
| an evicted file was written over | 13,606 | 3,212 |
| a reused file kept blocks of its former layer | 1,696 | 1,210 |

With nothing planted, all three checks passed. The simulation caught all 19 planted bugs: 17 within 8 s on 8 cores, the unchecked upload after 41 s, and the checksum that leaves out
the layer after 307 s, again at seed 7,918. The tests of the five crates caught 16. They missed the stale route and the former leader's attaches, and hung on the deletion before the commit.
One 60 s run of the history check caught 11. It missed both forms of the attach that outlives its leader, both bugs of reused files, the image from a later page, the retention by one clock,
the missing layer and the sweep.

## Overload

The other runs stop their load before they demand recovery, and their disks and links serve any number of requests at
once. So they could not see [a metastable failure](serving-without-collapse.md). One seed in 200 is now an overload run,
which [the guide to the tests](../testing/simulation/README.md) describes. The seed's number selects it, so the other seeds draw what
they drew before. One costs about 1.2 s of a core, which is about three and a half ordinary seeds.

**The disk** serves one queue in order of arrival, and charges for each operation and each byte. The run measures how
busy its load keeps the disk, and then scales the disk's speed to reach 50 to 70%. A fixed speed would drift out of that
range whenever the cache or compaction changed. **The link** carries transfers in turns of 16 KB. **The budgets** are
scaled down with the load, including those for waiting requests, which a real server never sets below 16 MB. One thing
does not scale: the library sends a backlog in appends of 4 MiB, which is more than the whole budget for undurable log
here. So the bulk writer waits for each of its appends.

**The time to recover** is what a server that wastes no work would need, plus 5 s. A fixed time would be unfair to a
large surge at 70% and too lenient for a short pause at 50%.

The 500 overload seeds below 100,000 pass, 100 for each disturbance. They checked 9.8 million pages.

| Branch | Times | In seeds |
|---|--:|--:|
| a read waited in its connection's queue | 55,401 | 100 |
| the budget for active reads refused one | 78,141 | 127 |
| the budget for queued reads refused one | 1,279 | 16 |
| undurable log slowed an append | 1,335 | 100 |
| an append was held back | 158 | 100 |
| the read watermark held the page cache back | 320,546 | 500 |
| a compaction was seen waiting in the scheduler's queue | 976 | 239 |
| a read failed during a disturbance or the time to recover | 22,502 | 87 |

No read expired in a connection's queue, since the processor takes no time here. Neither memory for log nor compaction
debt ever slowed an append.

After the redesign, 100,800 fresh seeds of all kinds passed at `dcd28da`, and as many at `e7aabf3`.

With packed pages, layer format 2 and the record cache, the 100,000 fresh seeds from 9,530,900,000 on passed at `6394a6c`, at the
first try. 500 of them were overload runs. They checked 283 million pages, 42 million reports of marks and 14 million routes, in 999 simulated
hours. In 64,257 of the seeds a read used cached records, 2.4 million times in all. No count says how many pages were sent packed.

The overload runs found [two bugs](bugs/README.md#from-the-simulations-overload-runs). With retries that went newest first, 2 of 60 pauses
had not recovered in time, and 10,245 reads failed. With the oldest first, all 60 recovered and 6,619 reads failed.

The check itself was wrong once. It blamed the baseline for reads that were sent in its last moments and were then caught
by the pause. Such a read is now excused if it was sent within 100 ms of the disturbance. Operations that end after the
baseline no longer count towards it either, which made the bounds on latency stricter.

| Planted bug | Overload seeds that fail | First seed | Rule |
|---|--:|--:|---|
| The page cache ignores the read watermark | 6 of 50 | 999 | *Metastability* |
| A flush waits for the disk | 19 of 50 | 399 | *Isolation* |
| Back-pressure is shared by all tenants | 10 of 50 | 599 | *Isolation* |
| The budgets for waiting requests admit everything | 6 of 200 | 13,399 | *Budgets* |
| The client has no retry budget | **0 of 200** | | |

The last two are not kept in `crates/sim/planted`, because `scripts/plant-bugs` tries only 10,000 seeds. A refusal costs
a simulated server nothing, which is probably why needless retries do no harm here. Shared back-pressure was at first
caught in only 1 seed of 50, so the bulk writer now writes 800 KB a second in place of 500.

## After the last fixes

At `b526380`, the 29,132 fresh seeds from 869,164,275,000,000 on passed, which was all that fitted in 40 minutes on a busy machine.

At `e1dd3db`, 43,666 of the 43,668 fresh seeds from 3,076,675,525,000,000 on passed in 35 minutes. The other two, 3076675525014775 and 3076675525027061, stopped because [a process started a thread](bugs/the-simulations-last-reads-can-ask-too-much.md).
