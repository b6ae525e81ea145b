# Huge deltas above a damaged layer held the log

## How it showed

It was shown on the planner alone. Above a damaged layer, 60 deltas that each held over 5.3 GiB of one page's history got no job, and so held their tenant's log until the layer was restored.

## The cause

Images would need the damaged layer, and a merge took at least six deltas, which [is too much for one upload](one-page-outgrew-an-upload.md).

## The fix

If 24 deltas above damage allow no other merge, the cheapest two neighbours are merged. That alone would only put the limit off, so a delta with a layer of over 16 GiB is *full*:
like the damage, it and all below it no longer count against appends. Any two deltas above it can be merged, so there is a job for every debt.

## The test

`a_huge_history_of_one_page_above_damage_is_compacted` and `no_history_of_one_page_above_damage_leaves_a_debt…` (`tenant`, the planner). No test writes such a layer.

## What the fix cost

Until the layer is restored, such a tenant's depth grows with each full delta. The other deltas below a full one are merged only if six neighbours fit one upload.

## Attempts to break it

An independent review read the planner, and found no debt for which it gives no job. It wrote no such layer either.
