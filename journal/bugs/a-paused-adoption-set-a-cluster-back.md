# A paused adoption set the running cluster back

## How it showed

An independent test of administrative requests, by a model, found it. `init --adopt` was paused and
run again, and the new cluster made LSN 20 durable. The first command then went on, printed another
id, and left the tenant at LSN 10.

## The cause

The adoption read the label only at its start. It took each index's number from the present head,
and the label's number from the present label, so it outbid whatever it found.

## The fix

The adoption claims the label, chooses all generations and numbers, checks the claim, and only then
writes. Its last label must directly follow the claim. See [fencing the
tools](../fencing-the-tools.md).

## The test

In the index's `tests/remote/backup/only_copy.rs`:
`an_adoption_that_is_paused_at_any_point_does_not_harm_the_one_that_overtakes_it`.

## What it cost

One more label, and a separate pass over the names. A backup whose adoption has begun takes no
further run, even if the adoption is abandoned.
