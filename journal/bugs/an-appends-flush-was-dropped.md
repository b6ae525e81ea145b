# An append's flush was silently dropped

An independent record of clients under faults, by a model, found this.

## How it showed

Twelve appends each asked for a flush while the store was slow. The last four stayed undurable until the timer, up to a minute later.
The Rust library sends a flush of its own, so only other clients met this.

## The cause

A request for a flush did nothing while over eight were unfinished. A flush that waits asks again after each commit, but an append's flag asks once.

## The fix

Such a request is queued behind the next commit, as that of a small flush already was. Each commit begins at most one queued flush, so
their number still does not grow.

## The test

`a_flush_that_is_begun_behind_many_unfinished_ones_follows_them_without_a_timer`, in the engine's `tests/tenant/durability.rs`.

## What it cost

Nothing.
