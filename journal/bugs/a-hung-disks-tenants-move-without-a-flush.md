# A hung disk's tenants were moved without a flush

## How it showed

It was found by an independent test of disks, by a model. With a hung cache disk and no other fault,
3 of 20 tenants lost an acknowledged entry, and 19 did with a longer flush interval.

## The cause

The leader failed those tenants over, although their owner could still flush.

## The fix

The balancer moves them, as in a drain. See [the design](../planned-changes.md).

## The test

`a_stalled_disks_tenants_leave_only_by_planned_moves_and_only_for_a_server_with_room` (controller).

## What it cost

They leave 64 at a time, after warming, and no longer count as failed over. Their owner serves from
the store meanwhile.
