# A tombstone that a restore had put back had a living tenant purged

## How it showed

An independent tester of the operator's tools found it. A tenant was deleted by mistake, restored from a backup, and served again after `accept-rollback`. It saved more log.
Then a backup that had its tombstone was copied over the bucket. The next purge deleted every layer of the tenant, including log that was in no backup. That purge was either the
deletion's second one, or that of a leader whose records were lost. `scrub` called the bucket sound.

## The cause

Purges, lookups, fences, creations and `scrub` all judged a tombstone by incarnation: every incarnation below its generation was dead for ever, so only the objects of a later incarnation could show
that it had gone back. An accepted rollback makes that false, since the tenant keeps its incarnation. The old root of a later tenant had the same effect on a purge.

## The fix

[Rule F9](../numbered-indexes.md#the-problem): a tombstone is judged as a root is, by floors, markers and the generations of objects. Orders to purge and to look up carry the floors.
A purge removes nothing under an index that has gone back, and judges the index again whenever it has had to wait for the store. It never removes an object whose generation is not below the tombstone's.

Markers could not be held against a tombstone before, because accepting a rollback to one wrote nothing. It now writes a tombstone above all that was given up, as a forced deletion does.

## The tests

All of `remote/tests/remote/tombstones.rs`, and `a_tombstone_that_is_put_back_over_an_undeleted_tenant…` and `a_tombstone_that_was_put_back_and_accepted…` in `tidewell/tests/promises/rollback.rs`.

## What it cost

A purge and a fence make two more listings. A lookup makes one more, and reads the index after its listings instead of beside them. Two internal orders have a new optional field.
The layers of a tenant that is given up for an old tombstone now go at once, and not only when the name is created again. A rollback to a tombstone that an earlier version accepted is reported once more.

## Two holes in the fix

An independent tester who attacked this fix found both.

- **A purge that had waited believed a tombstone that had been put back.** It judged the index by rule F9 only at its start and after a refusal. After any other wait it read the index alone. If the tenant was undeleted during
  that wait, and its tombstone then put back, the purge deleted the layers from before the deletion. Every look that a purge takes at the index now judges it by the floors and the markers, which costs [one more listing](a-slow-purge-deleted-nothing.md) for each page of keys that it deletes.
- **A plain deletion was confirmed by a tombstone that had been put back.** The owner took any tombstone for its own, so it wrote none, nothing was purged, and the deleted name later turned `corrupt`. A tombstone that the owner finds
  must now be above its attachment and pass F9. Otherwise the deletion is refused as it is over an old root: the tenant is `corrupt`, and `--force` deletes it. A deletion whose first answer was lost makes two more listings and a GET.

The tests are `a_purge_that_has_waited_does_not_believe…` and `an_old_tombstone_confirms_no_deletion…` in `tombstones.rs`, and `…copied_over_a_new_one_confirms_no_deletion` in `origins.rs`.
