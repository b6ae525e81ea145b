# A late note was void after another server's attach

## How it showed

A restore set the whole bucket back and deleted the later keys, and the records were lost or as old. The owner's note had the floor 1-6, which is generation 1 and sequence 6. Another server started a second
earlier, and attached the old root 1-1 as 2-2. The durable position fell from 60 to 10, position 60 was written again with other bytes, and no alarm ever came. An independent tester of the floors found it.

## The cause

Floors were compared by generation first, so 2-2 had reached 1-6. Markers were already judged by the right rule, that every write raises the sequence number. Floors outside the bucket were not.

## The fix

The leader applies that rule to the floors that it hears of ([rule F10](../numbered-indexes.md#the-problem), `placement/lineage.rs`). It remembers the lowest sequence number of each generation, so the alarm comes
even if the tenant has saved past the note meanwhile. The verdict is an ordinary floor above the tenant's generation, which is saved and ordered like any other and which earlier servers heed.
An accepted rollback now begins an era of sequence numbers, so that no note of what it gave up raises a second alarm under a later leader.

| Also considered | Why not |
|---|---|
| The attach judges each floor as it does a marker. | It sees only the present root, so the note is void as soon as the index has caught up. |
| A leader without records waits for notes. | It cannot know how many servers there are, and one with old records cannot tell that they are old. |
| Every late note has the tenant attached again, and the seals show where its generation ended. | Each server that returns from a failover would interrupt all its former tenants, and seals are swept. |

## The test

`the_owners_directory_shows_a_rollback_although_another_server…` in `promises/rollback.rs`, `a_floor_that_a_later_generation_does_not_descend_from…` and the two tests after it in `placement/tests/floors.rs`,
and `each_accepted_rollback_begins_an_era…` in `remote/tests/remote/rollback.rs`.

## What it cost

- The leader keeps up to 8 pairs of numbers for each name, about 500 bytes.
- After an accepted rollback, sequence numbers have 13 digits. No format changes.
- A rollback that an earlier server has accepted begins no era, so a note from before it can raise the alarm again. That loses nothing.

## The attempt to break it

An independent tester found that a note could still be [dropped before the census](a-late-note-was-dropped-before-the-census.md), and that [an era could be begun twice](two-rollbacks-began-the-same-era.md). Both need a restore.
Without a restore of the bucket, 44 minutes of fuzzing gave no false alarm. That had 127 old and 46 lost sets of records, 130 stale notes and 399 deletions. With a restore, a late note in eight other orders of starting
had 48 of 48 tenants refused.

## What remains

The old index is served until the note comes, since nothing else shows the rollback. If the tenant has made as many commits by then as were lost, two cases stay unnoticed.
Both have a test that is expected to fail, `a_late_note_shows_a_rollback_although…`.

- **The leader that heard of the attach has gone.** The next one hears of 1-6 and 2-50, as it would after an ordinary failover. To save the first number of each generation in the record would help only
  while the records last, and they have just been lost once. The same goes for commits that came before the attach was first reported, within 0.2 s, and for a generation that is not among the 8 which are kept.
- **The note's generation has been given out again.** The leader hears of 2-2, 2-50 and 2-6, as it would from an owner that has restarted with a note that is a second old. The sender does not tell the two apart, since servers hand on
  the floors of their orders.

To close both, a note would have to name its attachment, and the bucket would have to keep the list of all the attachments that an index descends from.
