# Frames that trickled kept the budget for ever

## How it showed

Twelve connections of three tenants announced large frames and sent a byte every 5 s. Another tenant's append of 4 MiB
was refused for as long as that went on.

## The cause

A frame's whole size is leased when its header arrives, and each byte restarted the limit of 10 s. Each caller could
take half of what was free, so a few left too little for an ordinary append.

## The fix

The waits for one frame or body may add up to 10 s, plus 1 s for each 8 KiB that has come. The server's own pauses do
not count. Since a client can connect again, the last third of the budget is also kept for callers that hold at most 5
MiB.

About 15 tenants could fill that third too. So such a caller, if it finds no room, now *displaces* the newest leases of the largest
caller, provided that this holds over 5 MiB or over twice as much. Displacing a lease closes its connection, which ends an arriving frame, a held
append and an untaken answer alike. The last sixteenth of the budget is kept for those who displace, so they are admitted at once, and no
flood can take the freed room first. The budget also grows with memory above 3,200 MB, as the documents had said and the code had not.

## What was given up

A budget of 192 MiB holds 36 appends of 5 MiB, or 45 of 4 MiB, beside that sixteenth. If as many tenants each keep one unfinished, another of
that size is refused as `overloaded`; one of less than half the size still gets in. Those tenants do exactly what honest writers on a shared slow link do, so no
rule can tell them apart. Admitting one more would pass the budget, and letting equals displace each other would let none of the honest appends arrive.
A queue would give the newcomer a turn, but only after a wait that the holders decide.
[The rule that makes slow senders of large requests give way](slow-senders-kept-a-large-append-waiting.md) would not close this. Without a line, a holder that is displaced, or that begins
anew every 29 s, takes the room again at once. With a line for these appends, every ordinary writer would wait behind whoever has been refused and has gone away.
This was [closed later](unfinished-appends-shut-out-another.md), by counting each caller's time across its requests.

The controller charges nothing for the tenants' bodies that it only discards, so those cannot keep a server from
registering.

## The test

`frames_and_bodies_that_trickle_give_their_memory_back`, in `tidewell/tests/access/shares.rs`, and
`ten_floods_of_any_size_leave_room_for_an_ordinary_append`, in `access/src/serving/budget.rs`. For displacement, `twenty_floods_leave_room…` and
`five_hundred_floods…` there, and `the_unfinished_frames_of_twenty_tenants…` in `shares.rs`.
For the controller, `bodies_that_the_controller_discards_take_no_room_from_its_own_callers`, in `shares.rs`.

## What it cost

A request that takes over 10 s must arrive at about 8 KiB a second or more. Appends of over 5 MiB share two thirds of the budget.
While the budget is full, their senders can lose their connections, and must send them again.

## Attempts to break it

An independent review found that the first least rate, 64 KiB a second, cut off an honest append of 1 MiB at 30 KB a
second, which the unfixed server took. It is now 8 KiB, which
`forty_writers_that_share_a_link_of_400_kb_a_second_get_their_appends_through` holds; a higher one bought little, since a flood can connect again.

A second review found that one flood still [kept out every large frame](one-unfinished-append-kept-out-large-ones.md).
