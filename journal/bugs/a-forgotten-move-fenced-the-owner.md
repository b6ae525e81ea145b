# A move that a new leader had called off still fenced the owner

## Who found it

An independent test of moves, deletions and leaders, by a model.

## How it showed

The target of an unforced move was cut off from the controller, which was restarted without its records.
The owner then acknowledged an append, and lost it although no server had crashed.

## The cause

The new leader called the hand-over off, and the owner's commit took the number of the attach index. But
an attach that loses its number starts again, and the second try succeeded.

## The fix

If the head is not one of the order's receipts, the attach waits until a heartbeat that was sent after
the read has been answered. The leader that gave the order then still led when that head existed. A
later leader begins another session, which ends the attach.

## The test

`the_attach_of_a_move_that_a_later_leader_has_called_off_fences_nobody` (engine).

## What it cost

Such an attach takes a round trip to the leader and at least 5 ms more, and is likelier to lose a race
with an owner that keeps committing. An attach whose leader has the last receipt does not wait.
