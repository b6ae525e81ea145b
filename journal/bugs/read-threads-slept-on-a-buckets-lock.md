# Read threads slept on a bucket's lock

A review of the design suspected it, and a trace of the read threads showed it.

## How it showed

On pages of rows, read threads stopped for up to 17 ms several times a second, and all their connections waited.

## The cause

An append or a flush lost its core while it held the lock of a bucket of the page table. A read of a page in that bucket then put its whole thread to sleep.

## The fix

A read that finds the lock held for over some microseconds tries again after a millisecond, and its thread goes on. [The trace](../what-the-slowest-reads-wait-for.md) has the figures, and the waits that remain.

## The test

`a_read_whose_page_stays_locked_leaves_its_thread_to_other_reads`, which hangs without the fix.
