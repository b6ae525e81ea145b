# A branch that was restored from a backup could not be prolonged

## Who found it

An independent test of the operator's tools, by a model.

## How it showed

It kept its expiry, but a later one was refused with "only a branch can expire". So was a reset.

## The cause

A restore from a backup cleared `source`, since the copy borrows no layers.

## The fix

A live branch keeps its parent. Its branch point is the copy's, or 0 if the copy is of another tenant or had
another parent.

## The test

In the index's `tests/remote/branches/resets.rs`:
`a_branch_that_is_restored_from_a_copy_is_still_its_parents_branch`.

## What it cost

Nothing.
