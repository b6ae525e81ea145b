# After a fast clock, an adoption used incarnations again

## How it showed

An independent test of the fixes to identities, by a model, found it. A cluster was adopted with a
clock that was ten minutes fast, and its backup was soon adopted with a right one. A late deletion
for the first cluster's tenant deleted the second's.

## The cause

With the clock behind the former floor, the new floor was only 1 higher.

## The fix

The floor is at least a million above the former floor, and above each generation in the backup. A
larger gap would keep generations ahead of the time for longer, and forced changes rely on the time
being the higher one.

## The test

In the index's `tests/remote/backup/only_copy.rs`:
`an_adoption_leaves_room_for_the_former_clusters_generations_although_its_clock_was_fast`.

## What it cost

Each adoption within 17 minutes of the last puts generations up to that far ahead of the time.
