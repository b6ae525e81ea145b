# A redirected change conflicted with itself

## Who found it

An independent test of administrative requests, by a model.

## How it showed

One `POST /settings` was sent with `curl -L`. Its commit landed, and the tenant moved before the
store's reply. The answer was a final `conflict`, although the retention had fallen from 30 days to
an hour. An append with a drop did the same.

## The cause

The owner answered `moved` when its attachment ended during the commit. Over HTTP that is a
redirect, so the request was repeated at the new owner, with the version that it had itself used up.

## The fix

A request that is waiting for its commit when the attachment ends gets `unavailable`, by
`Error::in_doubt`. [The rule](../refusals.md) has the alternatives.

## The test

`settings_are_not_redirected_into_a_conflict_with_themselves` and
`a_drop_is_not_redirected_into_a_conflict_with_itself` (`tidewell`, `promises`).

## What it cost

A client whose commit is overtaken by a forced move needs one more round trip to learn of the move.
