# A spare file outlasted an unmount of its disk

## How it showed

An independent tester found it while attacking [the fix for a remounted disk](a-remounted-disk-held-twice-its-budget.md). A full cache was unmounted for 8 s and then left idle. A minute after its return, an evicted file that had been kept
to be written over was still there. Its room was counted, but it held a tenant's old bytes.

## The cause

The task that removes unwanted spares ended when it could remove no more, whether none was left or the disk had refused.

## The fix

It ends only when none is left, and otherwise tries again after 5 s.

## The test

`a_spare_that_cannot_be_removed_for_a_while…`, in `cache/tests/cache/space.rs`.

## What it cost

One failing call every 5 s for as long as a disk refuses.

## Attempts to break it

Another independent tester showed that a file which was being written at the unmount still stayed, since only a later write removed it. A task now tries that every 30 s (`the_file_of_a_write_that_was_cut_short…`).
