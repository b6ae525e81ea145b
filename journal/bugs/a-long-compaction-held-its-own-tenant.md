# A large tenant took no log for the length of one compaction

## How it showed

A tenant with 3,000 image layers was held at 60 deltas under a load that compaction could easily keep up with. That happened during
`tenant compact`, and during its first merge after a failover. Three more ways were found by reading, and then shown by tests.

## The cause

1. A compaction that was asked for had no merges beside it.
2. A merge waited for the table of every layer beneath it, one at a time, only to learn the length of chains.
3. One failed merge beside a long job ended all such merges for the rest of that job.
4. A long merge beside an image job had no merges beside itself.
5. The deltas under a long job counted against the tenant until the job ended, and each restart of the job put more under it.

## The fix

Every job has merges beside it: at once if it is long or was asked for, and otherwise once it has run for 2 s and the tenant has 24 deltas.
They go on after a failure, and have merges of up to half their size beside them in turn. Before a long job, a top of 24 deltas or more is
merged wherever that costs at most an eighth of the job.

Cuts are optional. When its tenant has 24 deltas, or its turn is over, a merge spends at most half of its time on loads for cuts. A load
for a cut that fails, or takes 5 s, is done without.

## The test

In the order of the causes: `flushes_are_merged_beside_a_compaction_that_was_asked_for`, `a_merge_above_many_layers…`,
`merges_beside_a_long_job_go_on…`, `flushes_are_merged_beside_a_long_merge…` and `the_deltas_that_have_piled_up…` (`tenant`).

## What it cost

A tenant that is behind writes some bytes once more. A merge in a hurry may leave chains uncut until a later merge, so reads of those pages
apply more records. They stay exact.

## Attempts to break it

An independent review found no way for nested merges, a collection and a job to share an input. It found that
[one stall of a merge beside a long job](long-compactions-stopped-all-others.md#attempts-to-break-it) still held the tenant, which is fixed.
