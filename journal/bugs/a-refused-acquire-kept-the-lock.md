# A refused `acquire` took the lock later, and kept it

## Who found it

An independent test of the client libraries, by a model.

## How it showed

A holder was paused until another writer had taken the lock. Its next `acquire` gave `None`, but it
took the lock once that was free, and no other writer got it again.

The same test saw in the code that a patience above the handle's deadline ended in `overloaded`, and
not in `None`.

## The cause

`acquire` left the renewal running after a refusal, and a renewal takes a free lock. It also made
only one request, which ended at the deadline.

## The fix

A refusal releases the lock, which also undoes a renewal that is under way. A waiter asks again
until its patience has run out.

## The test

`a_holder_that_is_refused_the_lock_gives_it_up` and `a_patience_above_the_deadline_is_waited_out`
(`tidewell-client`, `scripted`).

## What it cost

A holder that has lost the lock sends one more request, and starts at the end of the queue.
