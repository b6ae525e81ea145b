# A purge was confirmed, and had removed nothing

## How it showed

An independent test of the answers to administrative requests, by a model, found it. A purge lost its first request. The tenant was deleted, undeleted and deleted again. The command reported success, and an undelete brought the data back.

## The cause

The controller answered `no_such_tenant` for an incarnation whose data it kept under a later one. The client took that for the success of its first attempt.

## The fix

A purge gets `no_such_tenant` only if no kept state can hold the data that it means, and `conflict` otherwise.

## The test

`a_purge_that_removed_nothing_is_not_confirmed`, in `crates/tidewell/tests/promises/names/repeats.rs`.

## What it cost

Nothing.
