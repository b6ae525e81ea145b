# One purge destroyed the next tenant of the name

## How it showed

An independent test of the controller, by a model, found it. The purge of a deleted tenant lost its answer, and the name was used again. The same command then purged the new tenant, with its durable data, and reported success.

## The cause

The client chose its target from a confirmed route. A deleted name has none, so each retry looked the name up again.

## The fix

A call reads the version once, and names it in every attempt. See [the design](../one-meaning-for-a-request.md).

## The test

`a_purge_whose_answer_is_lost_spares_the_next_tenant`, in `crates/tidewell/tests/promises/names/repeats.rs`.

## What it cost

The read of the version replaces a redirect, so there is no extra round trip. A deletion that another change overtakes is a `conflict`.
