# A restore was made, and was refused for good

## How it showed

An independent test of the answers to administrative requests, by a model, found it. A restore lost its answer, and the tenant was restored further or its horizon rose. The command then said that nothing had changed. A restore with a deletion right behind it got `no_such_tenant`.

## The cause

The controller looked for the position before it compared versions, and passed on any error from reading the new state. The client doubted only a `conflict`.

## The fix

A stale version is reported before any other refusal. An error after the commit is `unavailable`, and says that the change was made. The client doubts every refusal that follows an unanswered attempt. See [the design](../one-meaning-for-a-request.md).

## The test

`a_restore_that_was_made_is_not_refused_for_what_has_happened_since`, in `crates/tidewell/tests/promises/names/repeats.rs`.

## What it cost

One more read of the head when a position is refused.
