# Two accepted rollbacks began the same era

## How it showed

A rollback was accepted, and the tenant saved more. It was deleted, brought back from a backup from before that rollback, and accepted again. After a restart of the controller, a server that had been down since
before the deletion returned, or the records were as old. The tenant, which was sound, became `corrupt`. An independent tester who attacked [the fix for late notes](a-late-note-was-void-after-another-attach.md)
found it. That fix had caused it.

## The cause

The era was the one after all the floors and markers that were left. The purge had removed the markers, and a tombstone's floor has no sequence number. So both rollbacks began era 1, and
a floor from the first seemed to be of a history that the second had lost.

## The fix

The era is now at least the accepting generation, since generations go on rising through a deletion. An era taken from the time would depend on clocks, and the 18 million eras that fit in a sequence number are too few to count seconds.

## The test

`purged_markers_of_a_later_era…` in `remote/tests/remote/rollback.rs`, which had been expected to fail for [a like fault](purged-markers-refused-the-newest-index.md).
`each_accepted_rollback_begins_an_era…` now expects the eras 3 and 4 in place of 1 and 2.

## What it cost

After an accepted rollback, sequence numbers have 13 to 19 digits. No format changes.

## What remains

To accept an earlier tenant of a name in the place of a later one makes the generation jump to a time in milliseconds (rule F7). That is too large for an era, so the era is 4,000,000 plus the generation modulo 4,000,000.
It is above the eras from before the first jump, and rises after it. But a second jump, or a generation that passes a multiple of 4,000,000, may lower it. The old fault then remains if a deletion lies between
the two acceptances, as `eras_rise_through_a_deletion_although…` shows. A tombstone that had the era would close this, but that is a new format, which has not been tried.

Another independent tester showed that a forced deletion of a damaged index, or the acceptance of a tombstone, is such a jump too. Two jumps that are hours apart lower the era about half the time.
That tester also found that the changed `each_accepted_rollback_begins_an_era…` no longer demanded an era above every floor, and supplied two rows with which it does.
