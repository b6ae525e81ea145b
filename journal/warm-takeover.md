# A new owner prefetches, and nobody holds a standing copy

## The problem

A server that takes a tenant over has none of its layers. With nothing to warm it, 60% of the
inherited reads in the ten seconds after a death waited for the store, and 3% of a moved group's
reads in the ten seconds around its move. The plan was a standby that holds the hot data beforehand.

## The heat map

Both options need to know what is hot. These choices were made by reasoning, not by comparison.

- **It names pages.** A list of extents is wrong after the next compaction, and would have to be
  rewritten as often. Zones of 1,024 pages stay true, and the reader finds today's extents itself.
- **It fades by itself.** Counts halve every 15 minutes, in memory and in the store alike. So an idle
  tenant needs no request to go cold, and a steady one needs about two PUTs an hour.
- **One budget.** At most 5 PUTs a second for a server, beside about 250 for flushes and compaction:
  $65 a month. The price is that 4,000 tenants which wake together take 13 minutes to publish. Those
  with the most zones go first.
- **It is not in the index.** It would ride on commits for free, but a damaged hint would then be a
  damaged index, and every commit would carry it. It began under `objects/`, and moved to `heat/` so
  that everything under the former stays immutable.

## What was compared

| Name | Does |
|---|---|
| neither | No heat maps. Readers' misses warm the disk, as they do under all the others too. |
| prefetch | The new owner fetches what is hot once it has attached. |
| standing | The controller names a standby for each busy tenant, has it fetch what is hot every 10 s, and fails over to it. No prefetch on attach. |
| both | Both. Commit `9eb1bc1` is this, and is the standing copy's code. |

Release builds on one 32-core VM that was badly overloaded by other work (load average 35 to 255).
**Bytes, requests and remote reads can be trusted; seconds only roughly.** *Tool late* is the p99 of
the load tool's own lateness, which shows how starved a run was. Every run in the tables that failed
reads had it above 500 ms, whatever the option. No run had a wrong answer or a failed audit.

*Remote reads* are those of the dead server's tenants that waited for the store. The percentages are
of all reads, by the second in which they were due; the first four or five seconds are the backlog
that builds up before the death is noticed.

**`takeover.toml`:** 2.1 GB that is hot, light writing, and survivors with empty room for it.

| | Seed | Served, s | Remote reads | Remote % in seconds 1, 3, 5, 7, 9, 11 | GETs; MB after the death | GETs; MB in `calm` | Disk MB written in `calm` | PUTs | Failed reads | Tool late, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| neither | 4211 | 7.9 | 36,904 | 42 44 40 31 9 0 | 10,279; 2,288 | 1; 0 | 68 | 130 | 0 | 4 |
| neither | 4212 | 7.8 | 35,982 | 46 46 39 28 0 0 | 4,327; 2,287 | 2; 1 | 58 | 148 | 0 | 5 |
| neither | 4213 | 13.6 | 33,911 | 24 37 24 24 24 14 | 7,206; 2,314 | 18; 9 | 140 | 156 | 8,710 | 1,315 |
| prefetch | 4211 | 6.8 | 26,394 | 38 36 33 16 0 0 | 1,706; 2,277 | 3; 1 | 97 | 270 | 0 | 5 |
| prefetch | 4212 | 13.6 | 30,465 | 20 22 24 21 17 13 | 4,722; 2,289 | 5; 3 | 99 | 299 | 2,713 | 519 |
| prefetch | 4213 | 14.2 | 36,021 | 20 42 31 14 13 13 | 6,773; 2,286 | 1,902; 533 | 639 | 310 | 4,158 | 609 |
| standing | 4211 | 9.5 | 0 | 0 0 0 0 0 0 | 347; 157 | 397; 1,308 | 1,423 | 273 | 1,607 | 2,963 |
| standing | 4212 | 8.8 | 0 | 0 0 0 0 0 0 | 327; 117 | 595; 2,424 | 2,573 | 265 | 39 | 3,505 |
| standing | 4213 | 7.5 | 41 | 0 0 0 0 0 0 | 415; 212 | 385; 1,186 | 1,290 | 290 | 0 | 16 |
| both | 4211 | 5.4 | 0 | 0 0 0 0 0 0 | 334; 167 | 305; 684 | 771 | 270 | 0 | 11 |
| both | 4212 | 6.6 | 0 | 0 0 0 0 0 0 | 338; 144 | 342; 818 | 962 | 274 | 0 | 245 |

**`takeover-busy.toml` at 0.6 of its rates:** every server writes, and its disk is full. Here the
standing copy's share of the disk came back in 5 s, not 15 minutes, or it could not have kept up.

| | Seed | Served, s | Remote reads | Remote % in seconds 1, 3, 5, 7, 9, 11 | GETs; MB after the death | GETs; MB in `calm` | Disk MB written in `calm` | PUTs | Failed reads | Tool late, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| neither | 4321 | 6.7 | 7,380 | 30 25 17 4 0 0 | 1,331; 750 | 0; 0 | 1,480 | 987 | 0 | 1,157 |
| neither | 4322 | 6.6 | 8,012 | 31 30 19 5 0 0 | 1,323; 767 | 0; 0 | 1,467 | 988 | 0 | 359 |
| neither | 4323 | 6.8 | 9,662 | 32 31 27 7 0 0 | 1,126; 703 | 0; 0 | 1,521 | 1,065 | 0 | 494 |
| prefetch | 4321 | 8.8 | 10,566 | 32 29 22 17 6 0 | 3,514; 1,173 | 0; 0 | 1,073 | 947 | 0 | 1,135 |
| prefetch | 4322 | 9.5 | 12,243 | 26 27 26 24 12 6 | 1,367; 839 | 0; 0 | 1,220 | 1,046 | 0 | 302 |
| prefetch | 4323 | 6.9 | 8,407 | 32 26 21 8 0 0 | 2,046; 754 | 0; 0 | 1,378 | 1,113 | 0 | 184 |
| standing | 4321 | 5.7 | 3,129 | 18 9 7 0 0 0 | 1,871; 1,735 | 3,466; 2,444 | 4,046 | 968 | 553 | 1,919 |
| standing | 4322 | 6.4 | 8,192 | 27 27 24 8 0 0 | 2,617; 2,056 | 768; 1,414 | 2,779 | 1,047 | 0 | 617 |
| standing | 4323 | 5.7 | 5,604 | 29 25 6 0 0 0 | 2,147; 2,021 | 895; 2,182 | 3,689 | 1,106 | 0 | 1,635 |

**`failover.toml` at a quarter of its rates:** 4,000 tenants of 200 KB.

| | Seed | Served, s | Remote reads | Remote % in seconds 1, 3, 5, 7, 9, 11 | GETs; MB after the death | GETs; MB in `split` | Disk MB written in `split` | PUTs | Failed reads | Tool late, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| neither | 4121 | 6.2 | 8,478 | 4 5 6 0 0 0 | 9,915; 822 | 526; 62 | 215 | 13,802 | 0 | 45 |
| neither | 4122 | 6.5 | 7,456 | 4 4 6 0 0 0 | 8,835; 822 | 529; 60 | 207 | 13,642 | 0 | 3,360 |
| neither | 4123 | 6.3 | 8,912 | 5 6 6 0 0 0 | 10,048; 849 | 637; 59 | 239 | 13,691 | 0 | 1,256 |
| prefetch | 4121 | 6.0 | 9,974 | 7 7 5 0 0 0 | 12,858; 823 | 349; 60 | 246 | 14,571 | 0 | 228 |
| prefetch | 4122 | 16.4 | 7,281 | 9 10 0 0 0 0 | 12,871; 841 | 447; 59 | 205 | 13,261 | 25,720 | 10,698 |
| prefetch | 4123 | 6.9 | 9,563 | 6 7 5 0 0 0 | 12,853; 823 | 442; 60 | 291 | 14,465 | 0 | 3,168 |
| standing | 4121 | 6.8 | 7,533 | 4 4 6 0 0 0 | 22,952; 1,096 | 4,356; 224 | 373 | 14,526 | 0 | 1,289 |
| standing | 4122 | 7.3 | 13,663 | 7 8 9 1 0 0 | 28,039; 1,267 | 4,163; 140 | 262 | 14,527 | 0 | 1,917 |
| standing | 4123 | 7.2 | 10,210 | 5 8 5 0 0 0 | 27,027; 1,350 | 4,216; 170 | 365 | 14,517 | 0 | 1,837 |

**`takeover.toml` with the dead server's readers away for 15 s** (and 5 s of `calm`):

| | Seed | Remote reads afterwards | Their group's p99, ms | GETs; MB during the pause | GETs; MB afterwards |
|---|---|---|---|---|---|
| neither | 4501 | 11.89% | 81 | 222; 72 | 7,566; 2,173 |
| neither | 4502 | 22.59% | 1764 | 199; 69 | 10,264; 1,852 |
| neither | 4503 | 13.53% | 503 | 220; 67 | 7,452; 2,154 |
| prefetch | 4501 | 0.02% | 83 | 544; 2,140 | 28; 52 |
| prefetch | 4502 | 0.00% | 64 | 566; 2,199 | 3; 1 |
| prefetch | 4503 | 0.01% | 9 | 564; 2,188 | 9; 3 |

**A move** (`failover.toml` at a quarter; three seeds each). The moved group's remote reads were 2.6,
2.8 and 3.1% with neither; 1.7, 2.0 and 2.0% with prefetch on attach; and 0.3, 0.5 and 0.6% in a later
build whose controller has the target prefetch first. The move then takes 1.0 to 1.6 s, not 0.5.

**A restart** (`restart.toml`, once): 10.5 MB of GETs, none of them a prefetch. That run missed its
bounds on time and on failed reads, at a load average of 80 to 120.

Set aside: two runs of `failover.toml` at full rate with neither, and one of `takeover-busy.toml` at
full rate with each of prefetch and standing. The machine could not carry them, and each failed
95,000 reads or more.

## The choice

The standing copy gives the warmer takeover, and by far when little is written and the disks have
room: no remote reads, against about 30,000. It lost on what it costs while nothing is wrong.

- It downloads and writes again all that its tenants flush and compact. Under steady writing the disks
  wrote 2.0 to 2.6 times what was uploaded, against 1.0 without it. Writes beside reads are what
  raises a read's p99, which is the first goal, all day; a death is rare.
- Under that writing it is always behind, and still had about 55% of the remote reads of prefetch.
- It holds the hot set twice, on a disk that is a hundredth of the history.
- With many small tenants it gained nothing, and made about three times the GETs.

Its effect on that p99 could not be measured on this machine, so that step is an inference. A cluster
that mostly reads and has disk to spare would be better off with it.

## Wrong guesses, and what is open

- We expected prefetch to shorten a failover under load. **It hardly does.** In the one pair of runs
  that was not starved it saved 28% of the remote reads, five sixths of the GETs and a second; in the
  others, nothing that the noise does not explain, and on `takeover-busy.toml` it was behind in two
  runs of three. Downloads for the waiting readers get there first: the prefetch fetched under 130 MB
  of each survivor's 1,100. It earns its place where it has a head start: before a move, and for
  data that is not asked for at once.
- A small tenant gains nothing from a map, since its first read fetches a layer whole. It still costs
  one GET when it fails over.
- With a working set of 2 TB, nine survivors at half their links need at least six minutes. Nothing
  near that size has been run.
