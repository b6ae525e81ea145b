# In an outage of the store, reads that waited for log got reads of local pages refused

## How it showed

A developer found it while tracing why `outage.toml` [misses its bound](../measurements-before-tails.md#why-outagetoml-misses-its-bound).
In a smaller copy of that workload, a further group read the same tenants at positions that had been ingested before the outage.
A few of those reads took 5 to 7 s, although their pages were local. The documents promise that cached reads go on. No answer was wrong.

## The cause

One budget serves all reads that have not begun: those that wait for log, and those that queue for the processor or the disk.
In an outage the largest writers are held, so reads of their newest positions wait for many seconds, and fill that budget.
A read of an earlier position was still answered if it could run at once. But one that arrived in a burst had to queue, found no room, and was refused as `overloaded`.
Its client then sent it again only in turn with the tenant's many other retries, which [a budget](../retry-budget.md) paces.
A server that printed each such refusal showed 17.9 MB in the budget, which was all of it, and under 0.2 MB of that in the queues.

## The fix

The server counts which part of that budget waits for log or for an attach. A read whose position is ingested may queue until the queues hold up to a quarter of the budget, shared by the usual rule,
however much those reads hold (`server/admission/budget.rs`). The bound on the whole is unchanged, and so is every decision while no read waits for log or for an attach.

At first those reads also counted against the budget itself, which [let floods fill it](spare-room-for-reads-let-floods-fill-the-budget.md).

An earlier attempt only left a caller's own waits for log out of its share. That was not enough, since the busy tenants together leave nothing free.

## The test

`reads_of_ingested_log_are_answered…`, two tests in `server/src/wire/requests/tests/outage.rs`, fail without the fix. A third checks that a caller cannot use that room to wait for more log, and gets only a share of it.

The smaller workload was run with four seeds on a debug build, with and without the fix, on a busy machine. Late in the outage it made about 24,000 reads of earlier positions, 2,000 of them in one burst.

| Those reads | Without the fix | With it |
|---|---|---|
| Retries | 80, 414, 216, 229 | 0, 0, 0, 0 |
| The longest wait, ms | 5,444, 5,905, 7,458, 6,550 | 50, 39, 99, 81 |

In those runs any read could use the new room. It was then kept for reads that are ready to begin, and three more runs had no retry and no wait of over 90 ms.

## What it cost

One caller that both waits for log and floods the queue can hold five eighths of the budget, where it could hold half. Each wait for log changes two more counters.
No format or frame has changed. `outage.toml` still misses its bound, since nearly all its late reads ask for log that has not been ingested.

## What remains

A read of local pages can still be refused as `overloaded` in an outage, in two cases. The client sends it again. Each has a test that is expected to fail.
Both were found by reading the code, and neither showed in those runs.

- **Its caller's other reads wait for the store.** One budget serves the reads that wait for the disk and for the store. Once a caller has its share of that, which is about 700 reads of one page on a server of 500 MB,
  only its reads of pages in the page cache are admitted. Any other is refused before the server looks where its bytes are, so that a refused read asks nothing of the disk or the store.
  A fix must find that out first, or give the reads of the store a budget of their own (`a_local_read_is_answered_although_its_callers…`). They [now have one](../admitting-misses.md#a-slow-store).
- **Thousands of callers wait for log.** A caller that holds nothing may pass the budget by a quarter. Once about 2,000 such callers have done so on a server of 500 MB, nothing more is queued,
  and only reads that can run at once are answered. A fix must refuse some callers' only wait for log, or raise the bound on memory (`a_local_read_is_answered_although_very_many…`).
