# Waiting for the rate used up a part's deadline

## Who found it

An independent test of [the one check for limits](../one-check-for-limits.md), by a model.

## How it showed

Under a rate limit, a restart of 3 s failed a large SQLite commit that had `timeout=15`. An earlier
version's extension with `timeout=6` could not make such a commit at all.

## The cause

The library renewed the deadline only if the very last refusal before it was `rate_limited`. Earlier
clients never renew it.

## The fix

Every `rate_limited` refusal of a later part begins its deadline anew.

Earlier clients cannot be helped by the server. One gives up unless its 4 parts are taken within 4
times 6 s, whereas 1.5 MB/s allows the last part of 66 MB only after 32 s. Taking the parts sooner
is [the original bug](parts-ignored-the-rate-limit.md). The changelog has the upgrade step.

## The test

`the_time_that_a_later_part_waits_for_the_rate_is_not_taken_from_its_deadline` (`tidewell-client`,
`scripted`).

## What it cost

An earlier client needs a deadline longer than one part takes at its tenant's rate.
