# A hung disk's tenant that fitted nowhere else was not served

## How it showed

It was found by an independent test of disks, by a model. The tenant was failed over 226 times in a
minute, and every read was `unavailable`.

## The cause

The failover ignored that the target had no room. Each refusal gave the tenant back in a new
generation.

## The fix

A planned move asks the target first, leaves the owner alone if it refuses, and remembers that. See
[the design](../planned-changes.md).

## The test

`a_stalled_disks_tenants_leave_only_by_planned_moves_and_only_for_a_server_with_room` (controller).

## What it cost

Nothing beyond [the slower moves](a-hung-disks-tenants-move-without-a-flush.md).
