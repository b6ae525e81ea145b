# Large appends had no order, so one could be refused for ever

## How it showed

In tests of the budget for large requests, at the 192 MiB of a server of up to 3,200 MB. A JSON body of 96 MiB was refused whenever any other large request was in progress, and a frame of 64 MiB whenever two
others near that size were, however often it tried. One tenant's unfinished requests kept out bodies of over 32 MiB, and two tenants' kept out every append of over 5 MiB.

## The cause

The budget remembered nothing of a refusal, so room went to whoever asked next. A body also had to leave as much free as it held, which the largest can do only in an empty budget.

## The fix

A caller that holds at most 5 MiB beside one large request, and is refused, gets a place in a line (`access/src/serving/line.rs`). The first in line, or anybody while the line is empty, need leave only an eighth of the budget free.
Later large requests may pass the first only while all that they hold would leave it room, so it waits only for leases that are older than its turn. Callers with at most 5 MiB never wait in the line.

A body is charged as it arrives, and its size is not known. In its turn it pays in advance for half as much again as it had reached, so each attempt gets further than the last.

A place is renewed only by a request for all that it waits for, ends when that is granted, and lapses after 30 s. So it keeps no more from the others than the half which its caller could hold anyway.

## The test

`access/tests/arrival.rs`, and `one_flood_leaves_room_for_a_large_json_body` and `two_unfinished_large_appends_leave_room_for_a_third` in `access/src/serving/budget.rs`.

## What it cost

Several large callers can now hold 168 MiB where most mixes stopped at 128, so modest callers begin to displace them sooner: at 12 MiB in the worst case. A body may be charged for up to half as much again as it has,
or for what an earlier one of its caller waited for. A caller that gives up after a refusal limits other large requests for 30 s more. The budget is as large as before.

## What remains

The wait was bounded only by the older leases, which could last for over three hours. [Slow senders now make way](slow-senders-kept-a-large-append-waiting.md).

The turn is certain only while modest callers hold at most a quarter of the budget, and while the budget is not cut for want of memory. All callers with the scope of administration share one place.
