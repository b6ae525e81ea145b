# A deletion was made, and its refusal advised deleting the next tenant

## How it showed

An independent test of the answers to administrative requests, by a model, found it. A deletion lost its answer, and the name was used again. The command failed with `conflict`, and said "delete again to remove that".

## The cause

After an unanswered attempt, the client doubted only `no_such_tenant`.

## The fix

`Attempts::conclude` decides this for every change, and reports an unknown outcome. The advice is gone. See [the design](../one-meaning-for-a-request.md).

## The test

`a_deletion_that_was_made_is_not_refused_for_the_next_tenant`, in `crates/tidewell/tests/promises/names/repeats.rs`.

## What it cost

One read of the version, after a refusal that follows an unanswered attempt.
