# A merge that had stopped early was committed

A model found this while it listed the engine's buffers, by reading the callers of a function that it had changed.

## How it showed

A tenant with `layer_bytes` of 8 KiB made 32 small commits, while the compactions of 150 other tenants were queued. The store then
paused for 6 s. Afterwards 459 of the tenant's 465 durable pages were wrong, in two runs of two on the unchanged programs of `152a20a0`.
Without the other tenants no page was wrong, and none was with the fix.

## The cause

A merge can end its turn between two pages when another job waits, and it then returned the page to go on with as a success. The merge
of an inline run uses the same code, but has no next turn, and dropped that value. Its commit replaced the inputs by a stratum that
lacked all higher pages. That needed an output of several layers, a merge of over 2 s, and a job in the queue.

The first fix for [the memory of small merges](small-merges-passed-the-memory-budget.md) added another reason to end a turn. So from
`fa65110d` until `5dd8b66d`, a merge with many cuts could lose pages with default settings and no fault.

## The fix

An early end is now the error `Halt::Paused`, so a merge succeeds only if it has written every page. The merge of an inline run also no
longer gives way to the queue, whose memory it does not hold.

Since then, [an audit](../auditing-new-layers.md) refuses any output that lacks a page, whatever the cause.

## The tests

`a_slow_merge_of_inline_layers_loses_no_page_while_another_job_waits_for_its_turn` and
`a_merge_of_inline_layers_that_outgrows_its_memory_loses_no_page`. Each reads a wrong page without the fix.

## What it cost

Nothing. Pages that were lost this way are not brought back.
