# A tenant with a busy writer could never be moved

## Who found it

An independent test of moves, deletions and leaders, by a model.

## How it showed

A writer sent as fast as back-pressure let it, to a server whose link to the store carried 8 MB/s. A
drain did not end in 100 s, although 540 MiB were saved meanwhile.

## The cause

Each try gave its flush 10 s, and the writer refilled the backlog as fast as it was saved.

## The fix

Once such a flush has run out of time, the store's next confirmation makes the owner write appends
through. So they wait until the backlog is gone. That ends 10 s later, or when the store has confirmed
nothing for 60 s. Deletions and restores use the same rule.

## The test

`a_writer_cannot_refill_the_backlog_for_which_a_hand_over_or_a_stop_was_refused` (engine).

## What it cost

The writer waits while its backlog is saved, even if the operator has given up by then.
