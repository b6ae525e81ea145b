# A refused drop kept the time of its first attempt

## Who found it

An independent test of the engine at high rates, by a model.

## How it showed

An undated append with a drop was `overloaded`, and was sent again 7 s later. For a time between the
attempts, `lsn-at` gave LSN 10 before the repeat and 20 after it. A branch at that time lacked pages
that the tenant had then.

## The cause

A repeat takes over the upload of the first attempt, whose layer has that attempt's time.

## The fix

If the writer has dated none of the entries, the commit gives their stratum the time of the request
that began it. A stratum's range of times overrules its layer. This is the same for a drop, a very
large append, an append during a move, and the last part of an entry.

**It remains open for an append that has both dated and undated entries.** A range cannot correct
only some of them. Writing the layer again for each repeat would never finish for a writer whose
wait is shorter than the upload. The time list would have to mark undated entries, which is a new
layer format, and was not tried.

## The test

`undated_entries_are_dated_by_the_request_that_is_accepted` (`tidewell-engine`, `tenant`).
`undated_entries_beside_dated_ones…` is expected to fail.

## What it cost

Nothing.
