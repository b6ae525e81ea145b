# An append slipped past the last flush of a deletion

## How it showed

It was found by an independent test of deletions and restores, by a model. Under a steady writer, 27
of 97 deletions and restores lost the last acknowledged entry or two.

## The cause

The owner released the lock on appends just before it detached. An append that had waited for the
lock ran in between, on another thread.

## The fix

The last flush returns a proof that holds the lock, and the attachment ends while that is kept. See
[the design](../planned-changes.md).

## The test

`a_stop_ends_the_attachment_before_a_waiting_append_gets_its_turn` (engine) looks at the tenant from
within the append's waker, so it needs no race.

## What it cost

Nothing.
