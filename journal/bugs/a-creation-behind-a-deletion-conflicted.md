# A creation behind a deletion was a conflict

## How it showed

An independent test of the fixes for repeated requests, by a model, found it. 36 of 75 creations that raced a deletion got a final `conflict`, and left no tenant.

## The cause

[Since creations name a version](a-late-creation-undid-a-purge.md), the deletion took the one that the creation had read.

## The fix

If every attempt was refused, a creation or a branch reads the version again and goes on. It replaces nothing, so its meaning is the same.

## The test

`a_creation_that_a_deletion_overtakes_is_made`, in `crates/tidewell/tests/promises/names/repeats.rs`.

## What it cost

One more read of the version after a `conflict`.
