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
MiB. It now takes about 15 tenants' tokens for writing to leave no room for 4 MiB.

The controller charges nothing for the tenants' bodies that it only discards, so those cannot keep a server from
registering.

## The test

`frames_and_bodies_that_trickle_give_their_memory_back`, in `tidewell/tests/access/shares.rs`, and
`ten_floods_of_any_size_leave_room_for_an_ordinary_append`, in `access/src/serving/budget.rs`.
For the controller, `bodies_that_the_controller_discards_take_no_room_from_its_own_callers`, in `shares.rs`.

## What it cost

A request that takes over 10 s must arrive at about 8 KiB a second or more. Appends of over 5 MiB share 128 MiB.

## Attempts to break it

An independent review found that the first least rate, 64 KiB a second, cut off an honest append of 1 MiB at 30 KB a
second, which the unfixed server took. It is now 8 KiB, which
`forty_writers_that_share_a_link_of_400_kb_a_second_get_their_appends_through` holds; a higher one bought little, since a flood can connect again.

About 15 tenants' tokens can still leave no room for 4 MiB, as `twenty_floods_leave_room_for_an_ordinary_append` shows
by failing. Taking leases back from the largest holders would raise that only to 48, which is the budget over 4 MiB. A
cure needs a writer that sends frames of up to 64 KiB, which need no lease, when larger ones are refused.
