# A repeated request for a branch conflicted with its own branch

## How it showed

An independent test of refusals and repeats, by a model, found it. `POST /branch` with only a parent was repeated after the parent had grown, and got a final `conflict`.

## The cause

The controller resolved "newest" again, and compared the branch with that position.

## The fix

A request without a position accepts a branch of that incarnation of the parent at any position, [unless it has log of its own](an-old-branch-passed-for-a-new-one.md). The library still names a position, for the reason in [the design](../one-meaning-for-a-request.md).

## The test

`a_request_for_a_branch_can_be_repeated_after_the_parent_has_grown_or_gone`, in `crates/tidewell/tests/promises/names/repeats.rs`.

## What it cost

An HTTP caller that needs a fresh branch must name the LSN, or check `source` in the answer.
