# A late creation or branch undid a purge

## How it showed

An independent test of the answers to administrative requests, by a model, found it. The first request of `tenant branch` was delayed, and the second succeeded. The branch was purged, and the first request then made it again.

## The cause

Creations and branches named no version.

## The fix

Both name a version, which the attach checks. A request without one means version 0, and is redirected if the name has been used.

## The test

`a_creation_that_is_sent_again_or_comes_late_does_not_undo_a_purge` and `a_late_request_for_a_branch_does_not_undo_a_purge`, in `crates/tidewell/tests/promises/names/repeats.rs`.

## What it cost

The library reads the head once more before a creation or a branch, and twice on a name that has been used.
