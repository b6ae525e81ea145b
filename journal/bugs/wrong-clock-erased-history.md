# One wrong clock erased history for good

## How it showed

History that was under a minute old was refused as `below_horizon` after any of these had been put right again:

- `tidewell up` started with its clock 40 days behind, and took one commit.
- Its clock was 40 days ahead for one commit.
- Only a server's machine was an hour ahead, and a proxy or a credential agent on that machine sent a `Date`.

## The cause

The design assumed two independent clocks, of which only one is wrong. Under `up` they are the same clock. Elsewhere the
store's time was taken from any reply of any service, refusals included. Any step was believed at once. And the timeline
took every stamp that was later than now for a wrong one, so a clock that was behind replaced it all by one stamp, which
said that the newest position was old.

## The fix

`remote/src/clock.rs` has the rules, and [deployment.md](../../docs/operating/deployment.md#clocks) explains them.

- The store's time comes only from successful replies to the bucket's own client.
- The monotonic clock shows steps. Until a step has lasted as long as it is large, commits are dated by the later time and
  judged by the earlier.
- A new owner cannot see a step that came before its start. So it expires nothing by time at first, and never dates a commit
  earlier than an inherited stamp. Stamps of its own do give way when its clock comes back. `--drop-future-stamps` lets an
  operator drop inherited ones.

Letting a third clock run at twice the monotonic rate was considered. It still expires history early while it catches up.

Clocks that are both wrong from before a process starts, and stay so, cannot be told from right ones by any means that the
server has. The wait of up to a day only gives an operator time.

## The test

`remote/tests/remote/retention.rs` has steps of either clock and of both, and starts with both ahead and both behind.
`…only_a_success_tells_the_time` covers the `Date` of a refusal. The simulation now steps one server's clock, the store's, or
all at once, and judges every horizon by the true time. The history check does the same to real processes, through a
hidden flag that names a file with the skew.

Tests that let days pass by stepping only the wall clocks now let the monotonic clock run too, since a step is no longer
believed. The test that a stamp from the future always gives way asserted the faulty rule, and is gone.

## What it cost

History is kept longer: by up to a day after each attach, and by the size of a step after the clock is corrected forwards or
a machine wakes. A tenant that never stays attached for an hour expired nothing by time, until that was replaced by [measured time](clocks-ahead-from-a-start-erased-history.md). Stamps that an earlier process left in
the future stall retention and `lsn-at` until an operator drops them.

## Attempts to break it

An independent review found two gaps in a new owner's wait, and both are closed. A commit and a restart cut the day to an hour, because the
next owner saw no gap after the last stamp. It now doubts the recent gaps between stamps too (`commits_and_restarts_do_not_shorten…`). And a
machine that ran for eight hours a day expired nothing, ever. After an hour an owner now judges by the time before the gaps
(`history_expires_on_a_machine_that_runs_for_eight_hours_a_day`).

Ninety days on real processes, with restarts and moves, expired nothing early. So did a `Date` that was missing or years off, with days passing on
the monotonic clock too. A run that lets days pass by stepping only the wall clocks sees nothing expire, as intended.

A new owner's wait has since given way to [measured time](clocks-ahead-from-a-start-erased-history.md), which also covers clocks that are
wrong from a start and stay so. What such clocks still do to `lsn-at` is [on its own page](lsn-at-cannot-know-the-time.md).
