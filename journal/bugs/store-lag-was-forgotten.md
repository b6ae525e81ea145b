# A store's lag was forgotten with the owner that had seen it

## How it showed

The store's clock was 5 minutes behind, and a commit took 10 s to land. The clock was corrected, and the owner crashed. `lsn-at` then gave that commit's
position for times before it had landed.

## The cause

A new owner dates the last commit by the root's `Last-Modified`, plus the lag of the store's clock that it sees itself. By then there was none.

## The fix

A proposal stores the lag that its owner sees, and the next attach adds the greater of the two. If the result is still earlier than the proposal, the store's clock was set back while the
commit was under way. The commit is then dated by the attach, and the time in between is [in doubt](lsn-at-hid-its-doubts.md).
A step back that is smaller than the commit's delay [leaves no trace](lsn-at-cannot-know-the-time.md).

## The tests

`a_slow_commit_that_the_store_dated_too_early…` and `nor_is_one_that_the_store_dated_before_it_was_sent` (`remote`). The simulation used to let a new owner be as late as the store's clock
had ever been behind. Unless a server's clock was behind too, it now allows no more than the time since the previous write of the index.

## What it cost

A field in the root.

Random histories later showed that a lag of exactly 2 s was not stored, although an attach adds only 1 s of its own. A slow commit whose owner crashed was then found a second too early.
It is stored now (`nor_is_one_that_the_store_dated_just_two_seconds_too_early`). Whole seconds can feign such a lag, and the last commit is then dated up to 2 s later after a crash.
