# An `append` that returned `full` had not kept its entry

## Who found it

An independent test of the client libraries, by a model.

## How it showed

A full tenant's writer had no room left, and the next `append` returned `full`. The program raised
the limit and repeated only the wait, as the manual says. The entry was missing, and `wait_durable`
of its LSN succeeded.

## The cause

The wait for room ended with the refusal of earlier WAL, before the entry was taken.

## The fix

Such an append takes its entry, and then returns the refusal. To bound its memory, the writer does
so only once until it has had room again. A further append is `overloaded`, and its message names
the refusal. So is one behind a server's `invalid`, since that code would say that the entry itself
is wrong.

Two simpler fixes were rejected. If the append went on waiting, or was always `overloaded`, a
program that renews its token upon `unauthorized` would never do so.

## The test

`an_append_that_returns_the_refusal_of_earlier_log_has_taken_its_entry` (`tidewell-client`,
`scripted`).

## What it cost

A writer can exceed its capacity by one more append. A program that repeats such an append, against
the manual, now gets `invalid`.
