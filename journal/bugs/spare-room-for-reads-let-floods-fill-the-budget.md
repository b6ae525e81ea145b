# The spare room for queued reads let floods fill the whole budget

## How it showed

An independent tester found it while attacking [the fix that added that room](reads-that-waited-for-log-shut-out-local-reads.md).
On a server of 500 MB, five or more tenants had reads waiting for log, and also flooded the queue with reads of ingested log. Another tenant sent four reads of the position that it was about to append.
Up to three of the four were refused as `overloaded`, where none had been before that fix. No answer was wrong, and the bound on memory held.

## The cause

A caller may hold as much of a budget as is still free, so `n` floods take `n / (n + 1)` of it. That fix let them queue the same part of a further quarter, and counted those bytes as used for everybody.
They then held `5/4 * n / (n + 1)` of the budget, which is all of it from `n = 4`. Nothing was free, so a caller was admitted only if it held nothing.

## The fix

A read that the budget refuses, and that queues in spare room, is counted as a kind of its own (`WaitKind::SpareRead` in `server/admission/budget.rs`).
Let `L` be the budget, `B` the bytes in it, `S` the bytes in spare room, and `Q` the bytes in the queues, which include `S`.

- The budget admits a caller whose part of `B` is at most `L - B`, or is nothing, while `B + S < 5L/4`.
- Spare room admits a ready read whose caller's part of `Q` is at most `L/4 - Q`, and below `5L/4 - B - S - L/16`.

This is right for any number of floods, to within one request for each thread:

1. **Floods leave as much of the budget free as if there were no spare room.** `S` is at most `L/4`, so while `B < L` the bound refuses nobody, and the first rule does not depend on `S` at all.
   It is then the rule from before spare room was added, and `n` floods that take turns leave `L / (n + 1)` for waits and queued reads alike.
2. **Reads that wait for log still leave room for ready reads.** While `B <= L`, `5L/4 - B - S` is at least `L/4 - Q`, so the queues can always have `3L/16`.
3. **The bound on memory is the same.** Both rules refuse everybody once `B + S` reaches `5L/4`.
4. **Floods do not fill the quarter that is for callers with nothing.** A flood takes spare room only while more is free below the bound than it has queued, and `L/16` besides.

A cut lowers the bound on `B` alone, so spare room that was taken earlier cannot shut out a caller with nothing. `B + S` still stays below `5L/4`.

Leaving the queues' bytes out only for reads that wait for log would not have been enough. The modest tenant's reads would still have been refused whenever they had to queue.

## The test

`callers_that_wait_for_log_and_flood_the_queue…` in `server/src/wire/requests/tests/outage.rs` fails without the fix. Two tests in `budget.rs` check the bound, the last quarter and a cut.

The tester's case was run again on release builds, for 20 s each, with a token for each tenant so that each was one caller. No read was refused when the floods only waited for log or only queued.

| The modest tenant's reads that were refused | 3 floods | 5 | 8 | 48 |
|---|---|---|---|---|
| Before there was spare room | 0 of 736 | 0 of 828 | 0 of 932 | 0 of 976 |
| With spare room, without this fix | 0 of 724 | 540 of 868 | 699 of 932 | 732 of 976 |
| With this fix | 0 of 700 | 0 of 788 | 0 of 876 | 0 of 924 |

At most 22.3 MB waited, where the budget is 17.9 MB. Without tokens each connection is a caller, and each flood had five. With 40 such callers, one read was refused in 16 runs, and none in 15 runs from before
there was spare room. That refusal was not traced. With 240, [three reads of four are refused](many-floods-leave-room-for-one-read.md), as they were before there was spare room.

## What it cost

No format or frame has changed, and `tidewell_waiting_bytes` still includes the reads in spare room.
Spare room and callers with nothing share the last quarter. So beside `n` floods of both kinds, a sudden crowd of such callers finds the free part of the budget and as little as `L/16` of that quarter, until the floods' queued reads have been answered.

## The attack on the fix

A further independent tester found two gaps in the fix's first form. In both, a modest tenant's only waiting read was refused. Both are closed above, and the measurements above are from before that.

| The gap | Refused before there was spare room | In the first form | Now | Test in `budget.rs` |
|---|---|---|---|---|
| Twenty floods came one by one, and each took half of what was left of the last quarter. No `L/16` was kept from them. | 0 of 327 | 54 of 326 | 0 of 176 | `floods_of_spare_room_that_come_one_by_one…` |
| Spare room that four floods had taken before a cut counted against the lowered bound. | 48 of 1,677 | 222 of 1,651 | 5 of 829 | `spare_room_that_was_taken_before_a_cut…` |

Keeping `L/16` back costs ready reads. Beside those twenty floods, 53% of the modest tenant's bursts of ready reads are refused, against 69 to 84% in the tester's runs without spare room.
