# A new owner dates nothing after a clock was briefly ahead

## How it showed

The store's clock was 10 minutes ahead for two commits, and was then right. After a move, `lsn-at` found none of the new owner's
commits, and `tidewell_store_undated_commits_total` stayed 0. The answer is too early and never too late, and no history is lost.

## The cause

A commit is dated by the later clock, and a new owner dates nothing earlier than a stamp that it inherited. Up to 15 minutes
of that were excused as skew, and not counted.

The index did not say what each clock had shown. So the new owner saw the same as if the stamp were true and its own two clocks
were 10 minutes behind.

## The fix

The root now holds a time that *both* of an owner's clocks had reached, and only that binds the next owner. Stamps that lie in its future are dated
anew, by its own time less the [time measured](clocks-ahead-from-a-start-erased-history.md) since each.

If both clocks were ahead, the new owner still cannot tell whose are wrong. It then counts its commits as undated, which raises the alert, and
`lsn-at` [refuses](lsn-at-hid-its-doubts.md) the times in between. Those commits are dated once the former owner's time has come.

## The tests

`a_new_owners_commits_are_found_by_time_once_a_clock_that_was_minutes_ahead_is_right`, `a_restart_while_both_clocks_have_stepped_back_moves_no_stamp`
and `a_commit_that_an_inherited_stamp_keeps_undated_for_minutes_is_counted` (all in `remote`). The last now has both clocks ahead, since one leaves nothing undated.

## What it cost

A field in the root. If one of the former owner's clocks was over a minute behind, and both of the new owner's are, commits of up to 15 minutes before the change can be dated too early.
