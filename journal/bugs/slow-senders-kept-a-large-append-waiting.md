# Slow senders kept another tenant's large append waiting for hours

## How it showed

On a server of up to about 3,200 MB, two tenants each began a frame of 64 MiB and sent it at 8 KiB a second, or sent all but its end. Another tenant's large append was first in
[the line](large-appends-had-no-order.md), and was refused until one of them ended. One tenant could do the same to a large JSON body.

A second fault was found by reading. The sender of a refused frame must send the rest of it before it can ask again, but its place lapsed after 30 s. So a writer that took longer over its frame never kept a place.

## The cause

One pace served two purposes. It is low so that a writer on a slow link is not cut off, and it also decided how long that writer may keep room that another waits for.

## The fix

A request now also has a *turn* (`access/src/serving/pace.rs`). It lasts 30 s and a second more for each 256 KiB that comes, and at most 30 s can be earned in advance. The end of a turn matters only while another caller is first in
line and finds no room. That caller goes through the leases of large callers from the oldest on, spares those that fit beside it, and displaces any other whose turn is over. Later requests may not take the room that this frees.
So a slow sender that is alone, or the oldest, is left to finish, and several slow senders finish one after another.

A place in line lasts for a turn too, which the rest of the refused frame extends.

The first in line now waits about 30 s for a trickle. A holder that keeps exactly the pace can make that 286 s with a frame, and 414 s with a body. Each caller ahead in the line can add such a turn, and one for its refused frame.

## The test

`a_large_append_does_not_wait_long_for_two_that_trickle` and the tests after it, in `access/tests/arrival.rs`, and `a_frame_that_is_being_skipped_keeps_its_callers_place` in `server/src/wire/inbox.rs`.

## What it cost

While the budget is full, a sender below 256 KiB a second can lose its connection and what it has sent. So can one whose large append has been held for 30 s. Even the oldest can, if modest callers
hold so much that it does not fit beside the first in line: over 40 MiB, with two frames of the largest size. Each read of a large frame from its socket takes the budget's lock once, which was not measured.

## What was given up

Two JSON bodies of the largest size do not fit in the budget together. Either the fast one waits for the slow one, for up to three hours, or the slow one is cut off. It is now the slow one, and that can happen at every attempt.
The wait was the worse bug, since it hit senders of any speed and needed nothing but a trickle. A body of up to 64 MiB, or a frame, fits beside any other request, unless the budgets are cut.
`a_slow_body_of_the_largest_size_gets_through_beside_fast_ones` and `a_slow_frame_gets_through_beside_fast_ones_while…` are expected to fail.

A writer well below 256 KiB a second still loses its place while it sends a refused frame, and so stays out while two other tenants keep the budget full. To keep its place for that long would let a trickle hold up the whole line.
`a_very_slow_writer_gets_its_turn_beside_two_that_keep_the_budget_full` is expected to fail.

## Attempts to break it

An independent review found that two slow writers whose requests did not fit together, as with two frames of the largest size while the budgets are cut by 30%, cut each other off for ever, so that neither arrived.
Only a caller that has kept its place in line, and so is not slow itself, may now displace the oldest request (`slow_writers_that_do_not_fit_together…`). That can cost a fast caller one more attempt.

## A second attempt at what was given up

Three rules were tried against `auth/tests/arrival.rs`, after [occupancy](unfinished-appends-shut-out-another.md) had closed the case of ordinary appends. None was kept.

| Rule | Result |
|---|---|
| A place in line lasts while its refused frame comes at 8 KiB a second | All three expected failures remain, and `slow_writers_that_do_not_fit_together…` fails. A place no longer shows that its caller is fast, so slow writers cut each other off again. |
| That, and the first in line displaces only callers with over twice its occupancy | The same four fail. A waiting caller's occupancy decays long before a slow frame has arrived. |
| Each displacement doubles its victim's next turn | The slow frame gets through beside fast ones while the budgets are cut, and the other two still fail. A trickle earns the same turns, and kept a fast body of 96 MiB waiting for 7,929 s. The first rule added nothing to it. |

Two requests that do not fit in memory together cannot both be spared a long wait, whatever the order. The cause is that a request waits in memory for its sender.
What is left to try is to spool a slow request to the disk, and to lease its memory once it is whole. That needs a share of the disk's budget, and an answer for a disk that has failed.
