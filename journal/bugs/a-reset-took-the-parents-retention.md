# A reset gave the branch its parent's retention

## Who found it

Two independent tests, of the operator's tools and of the manual, by models.

## How it showed

A branch that kept one hour kept its parent's 30 days after `tenant reset`.

## The cause

A reset shared the code of a restore, which keeps the longer of two retentions.

## The fix

A reset keeps the branch's settings whole.

## The test

In the index's `tests/remote/branches/resets.rs`:
`a_reset_keeps_a_retention_that_is_shorter_than_the_parents`.

## What it cost

Nothing.
