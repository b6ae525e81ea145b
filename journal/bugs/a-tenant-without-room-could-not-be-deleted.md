# A tenant that fitted on no server could not be deleted

## How it showed

The deletion of a tenant for which [no server had room](indexes-were-in-no-budget.md) answered `unavailable`, even with force, until a larger server came.

## The cause

Only an owner deleted a sound index, and an owner keeps all of it in memory.

## The fix

A forced deletion goes ahead once the tenant's server has refused it for want of room (rule D9). Any server fences the tenant by its root alone, checks that the leader
still leads, and writes the tombstone as an owner would. The controller waits for the serving lease, as after any forced deletion.

To send the tombstone at once, as for an unreadable index, would not be safe. A refused attach has fenced nobody, so a leader that has lost its records
could confirm the former owner while that tombstone was on its way.

## The test

`a_tenant_that_fits_nowhere_can_be_deleted`; `a_forced_deletion_goes_ahead…` in `controller/tests/scripted/refusals.rs`; and the two tests of an unattached tenant in `remote/tests/remote/deletion.rs`.

## What it cost

The controller's order has the new field `is_unfit`. An earlier server ignores it, reads the whole index, and spares the tenant. A deletion without force still waits for an owner.

## Attempts to break it

An independent review found no fault. It tried a paused owner, a crash between the two writes, lost records and a late request on real processes (`promises/no_room.rs`), and an order whose fence lands
after the next leader has confirmed a route (`a_forced_deletion_for_want_of_room…`), which fails without the check of the leader. The simulation now has [cramped seeds](../../docs/testing.md#the-simulation).
2,411 of them passed, and 985 of those ordered such a deletion. Without the wait for the lease, 3 of 522 failed. They did not notice a missing check of the leader, and the model still lacks rule D9.
