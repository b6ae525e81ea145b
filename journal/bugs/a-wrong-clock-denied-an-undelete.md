# A leader with a wrong clock denied an undelete

## How it showed

An independent test of the controller, by a model, found it. With the leader's clock 8 days ahead, a tenant that had just been deleted was not listed, and its undelete got `no_such_tenant`.

## The cause

The controller filtered the kept states by its own clock, although an expiry needs three clocks to agree.

## The fix

Whatever the head lists is kept. `Request::plan` no longer takes a time.

## The test

`a_leader_whose_clock_is_ahead_does_not_deny_what_the_head_still_keeps`, in `crates/cluster/controller/src/placement/tests/deletion.rs`.

## What it cost

A tenant can be undeleted after its grace period, until the commit that expires it.
