# A late reply set the store's clock back

## How it showed

It was found by reading. A reply that took 30 s to arrive, or waited that long for a paused process, made the store's clock seem 30 s behind until the next reply. If the server's own clock
was behind too, recent stamps then seemed to be in the future and were moved back, which makes `lsn-at` too new. With right clocks, it would have put commits [in doubt](bug-small-doubts-were-dropped.md) for nothing.

## The cause

The `Date` of the latest reply was taken for the store's time at its arrival. The store may have written it at any time since the request was sent.

## The fix

A reply that took a second or more does not set the clock back by what its delay explains (`remote/src/store/date.rs`).

## The test

`a_late_reply_sets_the_stores_clock_back_only_if…`, in the same file.

## What it cost

A step back of the store's clock that is smaller than the delay of a reply is seen only with the next prompt one.
