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

**An append that has both dated and undated entries is `invalid`.** A range cannot correct
only some of them. Writing the layer again for each repeat would never finish for a writer whose
wait is shorter than the upload. The time list would have to mark undated entries, which is a new
layer format, and was not tried.

## The test

`undated_entries_are_dated_by_the_request_that_is_accepted` (`tidewell-engine`, `tenant`).
`an_append_of_dated_and_undated_entries_is_invalid` tests the refusal, and
`dated_and_undated_entries_never_share_an_append` the client library.

## What it cost

A writer that dates only some of its entries needs another append at each change between the two kinds.
