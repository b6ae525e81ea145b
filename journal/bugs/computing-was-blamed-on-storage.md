# A read that computed for long was refused because "storage did not answer"

## How it showed

It was found by reading. A read that needed more than 10 s of the processor was refused as `unavailable`, and so was each
retry with the same wait. That takes about a hundred million uncut records, or fewer on a thread that has much else to do.

## The cause

A read's limit for storage counted every second until it had finished, whatever it did in that second.

## The fix

The read looks at itself once a second. That second is not counted if the read has ended a time slice in it and is waiting
for its next. A read that is stuck on storage ends no slices, so its limit is as before.

## The test

`the_time_that_a_read_spends_computing_is_not_blamed_on_storage`, in `tenant/tests/tenant/read_memory.rs`, lets a second
pass for each time slice of a long chain.

## What it cost

Nothing.

## Attempts to break it

An independent review looked, by reading, for a read that is now never refused, and found none. A second is excused only if a slice ends in it, and a read has a finite number of slices.
