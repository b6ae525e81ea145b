# The table of one page's versions had no bound

An independent test of the engine with unusual WAL, by a model, found this.

## How it showed

A tenant with `layer_bytes` of 512 MiB changed and dropped one page 21 million times. A server of 500 MB reached 618 MB while it merged
that history into one layer, and 346 MB for one read of it.

## The cause

A layer ends at 131,072 runs, but only between two pages. The planner bounded one page's history in bytes alone, and a run can be stored
in 40. A table takes about 28 bytes for each run while it is built, and a read borrows memory only for its compressed size.

## The fix

A merge brings at most 262,144 runs of one page together (`compact/page_history.rs`), and makes no cuts beyond that number. The index
has no such count, so a layer learns it in memory when it is written or scanned. A merge that finds too many runs ends without effect,
and the planner then leaves those strata apart. The case now peaks at 143 MB.

One large flush or append can still make a larger table, in proportion to its own size. The process decodes only one table of over
3 MiB at a time. A huge table that an earlier version wrote is still decoded whole.

## The tests

`no_merge_brings_more_runs_of_one_page_together_than_a_table_may_have` finds 300,001 runs in one layer without the fix.
`an_oversized_table_waits_for_that_of_another_tenant_and_an_ordinary_one_does_not` covers the decoding.

## What it cost

The history of such a page stays in more strata. After an attach, one merge of those strata may be begun in vain.
