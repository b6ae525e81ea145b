# A tombstone that a restore had put back had a living tenant purged

## How it showed

An independent tester of the operator's tools found it. A tenant was deleted by mistake, restored from a backup, and served again after `accept-rollback`. It saved more log.
Then a backup that had its tombstone was copied over the bucket. The next purge deleted every layer of the tenant, including log that was in no backup. That purge was either the
deletion's second one, or that of a leader whose records were lost. `scrub` called the bucket sound.

## The cause

Purges, lookups, fences, creations and `scrub` all judged a tombstone by incarnation: every incarnation below its generation was dead for ever, so only the objects of a later incarnation could show
that it had gone back. An accepted rollback makes that false, since the tenant keeps its incarnation. The old root of a later tenant had the same effect on a purge.

## The fix

[Rule F9](../docs/index-protocol.md#floor-markers): a tombstone is judged as a root is, by floors, markers and the generations of objects. Orders to purge and to look up carry the floors.
A purge removes nothing under an index that has gone back, and judges the index again whenever it has had to wait for the store. It never removes an object whose generation is not below the tombstone's.

Markers could not be held against a tombstone before, because accepting a rollback to one wrote nothing. It now writes a tombstone above all that was given up, as a forced deletion does.

## The tests

All of `remote/tests/remote/tombstones.rs`, and `a_tombstone_that_is_put_back_over_an_undeleted_tenant…` and `a_tombstone_that_was_put_back_and_accepted…` in `tidewell/tests/promises/rollback.rs`.

## What it cost

A purge and a fence make two more listings. A lookup makes one more, and reads the index after its listings instead of beside them. Two internal orders have a new optional field.
The layers of a tenant that is given up for an old tombstone now go at once, and not only when the name is created again. A rollback to a tombstone that an earlier version accepted is reported once more.
