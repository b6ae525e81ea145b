# While the store refused all layers, depth had no bound

## How it showed

The store refused every read of a tenant's layers for half an hour, but gave its index and took its uploads. The tenant's depth grew with each flush, and compaction
came back to those deltas only up to 20 minutes after the fault's end.

## The cause

Each job that failed noted its inputs as damage, and deltas at or below damage count against no append. So the damage rose with the log.

## The fix

Before a refused layer is noted as new damage, the job uploads an empty layer and reads it back (`tenant/compact/refusal.rs`). If that is refused too, nothing is noted.
The job is repeated as after any failure, its deltas count, and the tenant is slowed and held at the usual depths. It goes on as soon as the store gives either the old layers or a new one.

To count the deltas below the damage would also have bounded the depth, but would have held a tenant for ever whose old layers are archived.

A tenant whose newest flush is on the disk can go on merging from there. So the damage is noted without that check, while it has under 120 deltas. Its depth is then bounded by 360.

## The test

`depth_stays_bounded_while_the_store_refuses_every_layer`, `a_tenant_that_is_held_while_every_layer_is_refused…` and `merges_go_on_from_the_disk…` (`tenant`).

## What the fix cost

Availability: during such a fault, a tenant whose flushes do not stay on the disk has its appends held at 60 large deltas or 240 tiny ones. Each job that gives up on a refused layer
costs one PUT and one GET more, and leaves a tiny orphan for the sweep.

## Attempts to break it

An independent review mixed refusals of one layer and of all [with other faults](merges-kept-a-tenant-from-its-images.md#attempts-to-break-it). Every tenant caught up afterwards, and no orphan stayed.
