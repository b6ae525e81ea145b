# Purged pages stayed on the target of a move that was called off

## Who found it

An independent test of standbys and moves, by a model.

## How it showed

A migration warmed its target, and failed because the owner could not flush. The tenant was then
purged, and eleven minutes later its pages were still on the target's disk.

## The cause

Warmed files belonged to no attachment and no standby, so only a want of room removed them.

## The fix

The target remembers the layers that it warms. Two minutes after the last warming, it evicts those
that no attachment uses. That also covers layers that were compacted away before a move that
succeeded. A message from the leader would not do, since the leader may be what has failed.

## The test

`warmed_files_stay_only_on_the_server_to_which_the_tenant_moves`, in the engine's `tenant` tests.

## What it cost

A move whose last flush takes over 100 s may start cold. The tenant's standby keeps such files until
two minutes after it has ceased to be that. The list of warmed layers is in no budget, and is a part
of one index for each tenant that is being moved.
