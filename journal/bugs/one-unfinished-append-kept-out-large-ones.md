# One tenant's unfinished appends kept out every other's large frames

## How it showed

One token sent all but the end of 96 MiB of requests, and then a byte a second. Another tenant's appends of 40 and 63 MiB were refused as `overloaded`, at 500 MB and at 2,000.
What had been sent earned over two hours of patience, and the sender could then have begun again.

## The cause

One caller may have half of the budget for large requests, and the last third was only for modest callers. That left 32 MiB.

## The fix

A tenant that holds nothing may take one frame that reaches into the last third, while large callers hold no more than half of the budget (`access/src/serving/budget.rs`).

## The test

`one_flood_leaves_room_for_the_largest_frame_and_then_for_an_ordinary_one`, in that file.

## What it cost

Beside two large callers, modest ones have 20 MiB and not 52 before they begin to displace the larger. A JSON body of over 64 MiB that is still arriving can now be refused for such a frame, where the frame was refused before.
The budget is as large as before.

## What remained

A JSON body is charged as it arrives, so beside such a flood it still stops at 32 MiB. To let it grow into the third was tried, and then ten floods left an ordinary append no room without displacing.
Two tenants that keep 64 MiB each still keep out all appends of over 5 MiB. They do what honest writers on a slow link do, and to displace them could let no large append arrive at all.
Since then, [such appends take turns](large-appends-had-no-order.md), and that page says what is left of both.
