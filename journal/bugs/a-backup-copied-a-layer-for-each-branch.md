# A backup copied a shared layer once for each branch

## Who found it

An independent test of the operator's tools, by a model.

## How it showed

The first backup of a tenant with 40 branches moved 337 MB to store 8.2 MB.

## The cause

Up to 64 tenants are copied at a time. Each listed what the backup had, and then copied what it lacked.

## The fix

A run has one flight for each object, and remembers those that it has stored (`backup/single_flight.rs`). If a
flight fails, the next tenant tries for itself.

## The test

`a_layer_that_many_branches_share_is_copied_once`, in the index's `tests/remote/backup/only_copy/runs.rs`.

## What it cost

A hash of 8 bytes in memory for each object that a run copies.
