# An append without room was never taken, or passed the limit on undurable log

## How it showed

- A server of 500 MB [refused the largest append of tiny records](bug-one-append-passed-the-memory-budget.md#attempts-to-break-it) for as long as it stayed busy.
- An append that was larger than all of `--max-undurable-mb` was taken, and passed that limit.
- An append of most of that limit was held for as long as smaller ones kept coming.

## The cause

An append cannot be split, and the only way into a tenant's history was through a memtable. So all of it had to be undurable at once, and in memory at up to 3.4 times its size beside its entries.

## The fix

Such an append is *written through* (`tenant/src/write/write_through.rs`). The offsets of its records are sorted by page, the records go from the entries straight to layers in the store, and one commit makes them durable and ingested
together. They never count as undurable log. This takes at most 50 MB beside the entries, which the overdraft lends to one append at a time. An append above the whole limit goes this way at once, and the others after 2 s without room.

An upload can take longer than any one request waits, and `overloaded` promises that nothing has changed. So the upload outlasts a refusal, but the commit begins only while a copy of the append waits for it.
Any other append ends an upload that nobody waits for.

Kept pages and cached records are brought forward by memtables, so they would lack this append. Before the commit, all memtables are retired, the page cache's floor is raised to the append's end, and both caches are emptied.

The simulation found that a read of such an append was called `not_yet_ingested` while the answer to its commit was on the way, although the position was durable. It is now `unavailable`.

On a real server with 4,000 writing tenants, the arrival of the entries got the budget for log cut below what those tenants held, so back-pressure refused the append at every attempt.
A very large append whose tenant has no undurable log is therefore written through in that case too.

To refuse a small `--max-undurable-mb` at the start would have closed only the second case, and the history check runs with a limit of 4 MB.

## The test

`a_large_append_gets_in_although…` and `an_append_that_is_larger_than_the_limit…` in `tenant/tests/tenant/admission.rs`, and `write_through.rs` beside it. The random histories and the simulation take this path whenever
their limit is small. Without the raised floor, they return wrong pages. On a real server of 500 MB, `the_largest_append_gets_in_beside_frames…` in `tidewell/tests/access/large_appends.rs`.

## What it cost

Such an append is acknowledged only after an upload and a commit, and so not in an outage, in which it also keeps the loan. Its tenant loses its kept pages, reads the new layers from the store at first, and has its long chains
cut only by a later merge. If a wait ends during the commit, the answer comes up to 2 s late, and if the commit takes longer the append is refused as `unavailable` and may still be applied, which before could happen only when an answer was lost. No format or frame has changed.

A server that has no room even for the entries and those 50 MB still refuses the append until it has. So does one whose budgets are cut by over half without it.
