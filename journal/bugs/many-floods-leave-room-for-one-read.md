# Many floods leave a modest caller room for only one waiting read

This broke the promise that a client that floods leaves room for others. No answer was wrong, and the bound on memory held.

## How it shows

An independent tester of the budgets found it, on release builds with 500 MB. A modest tenant sends four reads of the position that it is about to append, and three are refused as `overloaded`. The store is well.

- **Floods that begin together.** Without tokens, 48 connections had reads waiting for log, and 192 more flooded the queue.
- **Floods that begin one after another.** With a token for each, 14 tenants in turn sent reads that waited for log until they were refused. Then 279 of the modest tenant's 372 reads were refused.
  A tenant with one read at a time had none of 87 refused beside 20 such floods.

It also shows beside three floods while the budgets are [cut](a-cut-let-one-flood-shut-others-out.md), since those then hold more than the cut has left. That was seen in an outage of the store.

All of this shows as well on a build from before there was [spare room for queued reads](reads-that-waited-for-log-shut-out-local-reads.md).

## The cause

A caller may hold as much of a budget as is still free (`server/admission/budget.rs`), and nothing is taken back from it later. So `n` floods leave `1 / (n + 1)` of the budget only if they take turns from the start.
A flood that comes later takes half of what the earlier ones have left, and these keep theirs until their reads have waited long enough. Fourteen halvings of 17.9 MB leave less than one waiting read needs.
So do 48 floods that leave a forty-ninth, followed by 192 that share it. From then on the budget admits only a caller that holds nothing.

## The fix

The quarter beyond each budget was for callers that held nothing. It is now a reserve, of whose rest any caller may hold a
sixteenth, and which no cut shrinks. Reads that wait for log have a budget of their own. That one rule replaced the spare room,
the bound under a cut and the rule for large reads.

Nothing is taken back from a flood, so there is still a limit. At 500 MB, four waiting reads find room beside 50 floods that
began one after another. By the formula, about 70 would keep them out.

## The test

`a_modest_callers_reads_may_wait_beside…` and `a_local_read_is_answered_although_very_many_callers_wait_for_log`, in
`server/src/wire/requests/tests/outage.rs`.
