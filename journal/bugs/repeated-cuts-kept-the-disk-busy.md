# Cuts that were begun again and again kept a disk busy

## How it showed

In about one of 200 overload runs of the simulation, reads recovered after a slow disk or a surge, and then relapsed. The disk was fully busy for 10 s or more under a load that
had taken 70% of it, and the p90 of reads was up to 340 ms in place of 9 ms. All four seeds had the heaviest load that the simulation draws.

## The cause

Compaction waits out a burst of reads, so each tenant was about 20 deltas deep when its merge began, and that filled the disk's queue. A cut of a long chain that needs files has to read
all those deltas. On a busy disk a flush does not wait for its cuts, but the standing job still began them. A cut that its flush overtook was thrown away, the chain stayed long, and
a later memtable began the same cut again. Those reads kept the disk busy, which slowed the merges that would have made them cheap.

Pacing the merges' own cuts did not help, and leaving those out helped only in part.

## The fix

A cut that needs files is not begun during a burst of reads. As for compaction, a disk that has been busy for a minute is no longer in a burst.
In the four seeds the disk is then 74 to 86% busy, and the p90 is under 20 ms.

## The test

`a_cut_that_needs_files_leaves_the_disk_to_a_burst_of_reads_but_not_for_ever`, and those four seeds in `reads_recover_in_time_after_a_spell_of_a_slow_disk`.

## What the fix cost

A chain whose cut falls into a burst stays long until a later cut or a merge. Reads of it apply more records, and are still exact.

## Attempts to break it

An independent review wrote 1,000 records to an evicted page during a burst. Before this fix the chain was cut, and with it the chain stayed whole after the burst, since a cut that was skipped was forgotten.
[Such cuts are now made later](a-burst-left-chains-uncut.md).
The test that a flush does not wait for cuts on a busy disk still fails if the flush is made to wait.
