# A lost answer to the last part of an entry was not settled

## Who found it

An independent test of the client libraries, by a model.

## How it showed

- With the controller down, `append_in_parts` was `unavailable` at every repeat, although the entry
  was durable and its owner answered.
- If the token expired before the part was repeated, the call gave `unauthorized` for a durable entry.
- Another entry at the LSN of the last one stopped the writer with `conflict`.

## The cause

The repeated part gets a `conflict`, which the common loop of retries takes as final only once a
controller has confirmed the route. That loop also passes on the last refusal, whatever became of
earlier attempts.

## The fix

A part's `conflict` is settled by the marks alone. `unauthorized` and `corrupt` become `unavailable`
if an earlier copy from the same call may have been taken. An entry that differs from the writer's
own last one is `invalid`.

## The test

`a_lost_answer_to_the_last_part_is_settled_without_a_controller`, and the two tests after it
(`tidewell-client`, `scripted`).

## What it cost

Nothing.
