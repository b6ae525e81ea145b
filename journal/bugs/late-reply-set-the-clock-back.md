# A late reply set the store's clock back

## How it showed

It was found by reading. A reply that took 30 s to arrive, or waited that long for a paused process, made the store's clock seem 30 s behind until the next reply. If the server's own clock
was behind too, recent stamps then seemed to be in the future and were moved back, which makes `lsn-at` too new. With right clocks, it would have put commits [in doubt](small-doubts-were-dropped.md) for nothing.

## The cause

The `Date` of the latest reply was taken for the store's time at its arrival. The store may have written it at any time since the request was sent.

## The fix

A reply that took a second or more does not set the clock back by what its delay explains (`remote/src/store/date.rs`). The store's lag, which
dates the last commit after a crash, still goes by the last reply, since the clock may truly have been set back.

## The tests

The two in the same file, and `nor_is_one_of_a_store_whose_slow_replies_hide…` in `remote/tests/remote/retention/dating.rs`.

## What it cost

A step back of the store's clock that is smaller than the delay of a reply is seen only with the next prompt one.

Late replies can still cause refusals with right clocks, because they look like a store that is behind. That happens if every reply since the server's start has been about
4 s late or more. It also happens to an owner's last commit if the reply before it, or the one before the next owner's attach, was that late. The refusal passes when the time is ten times as old as the delay.

## Attempts to break it

An independent review found two gaps, which are closed. Replies that grew later by degrees each took a fraction of a second off the clock, so that it followed them all the way.
And slow replies hid a true step back from the stored lag, so that a slow commit whose owner crashed was found too early.

A second review found that a reply of over 15 minutes' delay, as to a paused process, passed for clocks that disagree. An attach then took the lag for 0, and found such a commit too early again.
Agreement now goes by the best reply (`nor_is_one_whose_next_owner_gets_a_reply…`). By reading, it found no way from either estimate to an early expiry, which also needs the local clock and measured time.

A slow reply could also [hide a step back](slow-reply-hid-a-step-back.md) that a prompt one had shown.
