# A move to a server whose disk had stalled was undone at once

## How it showed

In an independent check, `tenant migrate` took a tenant from a sound server to one that had just been failed over for its hung disk.
The next failover took it back. The move was answered as `unavailable`, or as done although it was not. The tenant's reads were refused for
2 s, and a forced move dropped undurable log for nothing.

## The cause

A server whose disk has stalled still counts as well, so that it can take over from a dead one. A move refused only a target that was out of touch.

## The fix

A move is refused as `unavailable`, before anything changes, if its target's disk has stalled for long enough for a failover, and some other server is sound.

## The test

`a_move_that_the_failover_of_a_stalled_disk_would_undo_is_refused`, in `controller/src/placement/tests/failover.rs`.

## What it cost

Nothing. A disk that becomes due during a move still undoes it, as any failure of the target does.
