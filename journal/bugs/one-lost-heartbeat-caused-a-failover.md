# One lost heartbeat had a healthy server failed over

## How it showed

While one follower of three controllers was frozen, a server that lost a single heartbeat was failed over as silent.

## The cause

The lost heartbeat timed out after 2 s. The server then tried the next controller, which was the frozen one, and spent 2
s more. With the second between heartbeats, that passed the 4.5 s after which a failover begins.

## The fix

A heartbeat that is unanswered after 1 s is sent again to all controllers at once, and the first answer counts. The time
that a failover takes is unchanged. No timeout can tell a slow server from a dead one, so a longer run of losses still
causes a failover.

## The test

`a_lost_message_is_made_good_without_waiting_for_a_frozen_controller`, in `server/src/cluster/hedge.rs`, on a paused
clock.

## What it cost

A heartbeat that is late is sent once more for each controller. A server with one controller sends nothing more.

## Attempts to break it

An independent review read the fix, and ran the original case again together with the later changes. It found no gap.
