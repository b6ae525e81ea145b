# A new owner whose clocks were behind dated earlier commits anew

## How it showed

An independent check made 14 commits, 2 s apart, with every clock right. The server restarted with its clock and the store's 25 s behind,
and went on writing. For twelve of those 14 times, `lsn-at` then gave the last position, and did so for good. The bug came with
[measured time](wrong-clock-erased-history.md).

## The cause

A new owner dates nothing until its clocks have reached a *floor*, which both of its predecessor's had reached. But the stamp that it
inherits lies a second above that floor. For that second the stamp seemed to be in the future, and was dated anew, by the slow clocks less its
measured age. The floor bounded that only for a stamp that had no date at all. Moved 25 s back, the stamp outdid all the true ones after that time.

## The fix

No stamp is moved below the floor (`Timeline::correct`).

## The test

`a_new_owner_whose_clocks_are_behind_dates_no_earlier_commit_anew`, in `remote/tests/remote/retention/dating.rs`.

## What it cost

Nothing. The predecessor's last commit can still be moved from when it landed to when it was sent. That belongs to
[what no server can tell](lsn-at-cannot-know-the-time.md).

## Attempts to break it

An independent review ran 9,000 random histories of slow commits and of owners whose clocks started up to 17 minutes off. While one clock of each owner was not behind, no answer was too new (`retention/skewed.rs` in `remote`).
But the floor was the *earlier* of an owner's two clocks. With a store that was 25 s behind, and then a new owner that was too, ten commits that had been dated rightly were moved back.
Clocks that are within a minute of each other now leave the later one as the floor. The cost is that after one clock was under a minute ahead, the next owner dates its commits only once that time has come.
A larger difference cannot be told from [a clock that was ahead](new-owner-dates-nothing.md), and `a_new_owner_whose_clocks_are_minutes_behind…` is expected to fail.
