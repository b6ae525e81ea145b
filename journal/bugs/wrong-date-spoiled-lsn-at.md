# A wrong `Date` spoiled `lsn-at` for all earlier history

## How it showed

A tenant had a commit a day for 20 days. After half an hour in which the store's `Date` was a year ahead, `lsn-at` for days 2,
5, 10 and 15 gave 0, 0, 8 and 8, for good. And a tenant whose only flush met such a `Date` still gave 0 two months later.

## The cause

A commit was stamped with the later clock. Thinning measured ages from that future, so the true stamps all seemed a year old
and went first. Nothing ever stamped an idle tenant again.

## The fix

No commit is dated while the two clocks differ by more than 15 minutes. That is counted, and raises an alert. If both step
ahead, thinning measures the ages of earlier stamps from the time before the step. An attach dates the position that it
inherits, and an idle tenant whose last commit has no usable time commits again once the clocks allow.

The emulator now sets `Date` itself, because the one that its HTTP library caches did not follow a clock that was set back.

## The test

`half_an_hour_of_clocks_that_are_a_year_ahead…` and `an_attach_dates_what_was_committed…` (`remote`), and
`an_idle_tenants_last_commit_gets_a_time…` (`tenant`).

## What it cost

With a store whose `Date` is always more than 15 minutes off, nothing is dated and nothing expires by time. While the clocks
disagree, an idle tenant with an undated commit reads its index once a minute.

## Attempts to break it

An independent review repeated both cases on real processes, and tried a `Date` that was missing, of 1970, of 9999 and ten years off either way. `lsn-at`
was right afterwards each time.
