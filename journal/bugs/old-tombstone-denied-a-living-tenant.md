# A tombstone that a restore had put back was believed if the records agreed

## How it showed

An independent tester of the operator's tools restored the bucket and the records from one backup, which was made between a name's deletion and its next creation. The later tenant answered `no_such_tenant`
instead of `corrupt`, and went on doing so after its newest index had been put back. With no records at all it was `corrupt`, as it should be.

The same tester put a deleted tenant's index and layers back, and `accept-rollback` answered `no_such_tenant` until a `tenant create` had failed.
A tester of the floors got `no_such_tenant` after a restore to a tombstone that left no proof but the note in the owner's directory.

## The cause

The leader never looked a name up if its record said "deleted" and the census listed a tombstone. Neither the leader nor a lookup compared a tombstone with the floors.

## The fix

A lookup follows [rule F9](../numbered-indexes.md#the-problem), and a name that is on record as deleted is looked up again in three cases:

- The census finds objects under its tombstone, and that tombstone has gone back.
- The leader has a floor that is above the tombstone, or hears of a later origin. A lookup that was under way when such a floor came is repeated.
- An operator accepts a rollback.

Listing the markers of every deleted name in each census was rejected, because tombstones are never removed. So if a tenant has no object, and its record has gone back to "deleted" with its index,
only a server's floor or `scrub` shows the rollback before the name is created again. Such a tenant has saved no log.
A deleted tenant whose old index is put back under a running leader still answers `no_such_tenant` until one of the three happens. That is the truth, since its deletion was confirmed.

## The tests

`placement::tests::tombstones`, `an_old_tombstone_denies_no_undeleted_tenant` in `remote/tests/remote/tombstones.rs`, and in `tidewell/tests/promises/rollback.rs`
`the_owners_directory_shows_a_rollback_of_the_whole_bucket_to_a_tombstone` and the two tests that undelete a tenant.

## What it cost

A census makes two listings and a GET for each deleted name that has not been purged yet. `accept-rollback` takes about 2 s longer to refuse a deleted name.

## One tombstone held up the census

An independent tester who attacked this fix found that it had made the census wait for ever for the tombstone of each deleted name that still had objects. If the store did not answer for one such key,
a new leader could create no tenant of any name, and one without records served no tenant that no server held.

A census now spends at most 2 s on all tombstones together. A name that it has not judged by then counts as living, so it is looked up by itself, and only requests for that name wait.
That costs a slow store one lookup and two more purges for each such name. The test is `a_census_does_not_wait_for_a_tombstone…` in `remote/tests/remote/tombstones.rs`.
