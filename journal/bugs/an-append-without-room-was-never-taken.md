# An append without room was never taken, or passed the limit on undurable log

## How it showed

- A server of 500 MB [refused the largest append of tiny records](one-append-passed-the-memory-budget.md#attempts-to-break-it) for as long as it stayed busy.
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

Such an append is acknowledged only after an upload and a commit, and so not in an outage, in which it also keeps the loan until another tenant wants that. Its tenant loses its kept pages, reads the new layers from the store at first, and has its long chains
cut only afterwards, by a merge. If a wait ends during the commit, the append is refused as `unavailable` and may still be applied, which before could happen only when an answer was lost. No format or frame has changed.

## What remains

A server that has no room even for the entries and those 50 MB still refuses the append until it has. So does one whose budgets are cut by over half without it. To take it would pass `--memory-mb`, and what
other tenants keep within their shares does not give way. `a_large_append_gets_in_without_room_even…` and `the_largest_frame_gets_in_although…` are expected to fail.

Neither has a fix within the budget. A server of 500 MB aims at 437 MB, and pauses bulk work from 464 MB on.

- A loan already gets all the room up to that point. Beyond it, the sorting and the upload would themselves be paused, and the rest of the margin is what keeps the process under its limit while the reclaimer works.
  Smaller buffers would move the point of refusal and not remove it, since the order of the records alone takes over a quarter of their size.
- A cut of 65% means that all but the cache takes 420 MB, and the cache keeps 14 MB. The largest frame takes 67 MB, which passes the limit before the 47 MB for writing it through are counted.
  To take it in pieces would need somewhere to keep them until its digest is checked. The local disk may be gone, and a layer needs the records sorted.

An upload that the store does not take used to [keep the one loan](a-stuck-upload-kept-the-overdraft.md).

## Attempts to break it

An independent review found no wrong page and no lost log, also with sweeps and compactions beside an upload that waits for its copy, and with a move after a commit whose reply never came. It found and fixed three lesser faults.

- The answer came up to 3 s after `wait_ms`. It now comes in time, and a copy that finds the upload ready begins the commit even if it cannot wait (`it_is_answered_within_its_wait…`). Two tests that had such an append acknowledged with a wait of 0 now ask for the 1 s that they were given.
- An append that had lacked room for 2 s in an outage stayed with its upload, and kept the loan, until the outage ended. A copy now ends an upload that began 10 s ago or more, if a memtable has room by then (`a_large_append_that_lacked_room_only_for_a_while…`).
- Its long chains stayed uncut until some merge happened to take them. They are now cut like those that a burst of reads leaves (`its_long_chains_are_cut_soon_afterwards`), which writes such a stratum once more.

Another review sent the largest appends of scattered records on several connections, cut some off, and added reads and a flood of connections. A server of 500 MB peaked at 452 MB, and one of 2,000 MB,
with an outage of the store as well, at 1,662 MB. A small tenant beside them was never refused.

A third review mixed copies, rivals, requested sweeps, lost room and held uploads and replies at random (`an_append_that_was_only_ever_overloaded…`). No append was applied twice, or after nothing but `overloaded`.
A writer that always sends a wait of 0 gets such an append in, but learns that only from the marks (`a_writer_that_never_waits…`). It found the stuck upload that is mentioned above.

## Since then

Writing through has [a budget of its own](../entries-in-parts.md), and no longer waits for measured room. Only the refusal of the frame under a cut remains.
