# `scrub` called a bucket sound whose index had gone back

## How it showed

After an old index had been put back, its tenant was `corrupt`, but `scrub` said "sound". It listed the layers of the lost log as orphans, which do no harm. An operator who
checked a restore with `scrub` was told that nothing was missing.

## The cause

`scrub` is older than [the floor markers](rollback-unnoticed-without-floors.md), and did not read them.

## The fix

It lists a name's markers before it reads the index, as an attach does, and reports a root that does not explain them as damaged. It has no other floor.
It does not judge a tombstone by the markers alone, since one whose rollback has been accepted stays below them.

The same review found that the announcement of a creation stayed in the bucket if its server ended just after the creation, even once the tenant was deleted, until the next leader's census. A purge now removes it.

## The test

`it_finds_an_index_that_has_gone_back…` and `it_takes_no_commit_beside_it…` in `remote/tests/remote/scrub.rs`, and `a_purge_removes_the_announcements…` in `deletion.rs`.

## What it cost

One more listing for each name in a scrub, and for each purge.

## Attempts to break it

An independent review found that a tombstone which had been put back over a later tenant was still called sound, with all of that tenant's layers as orphans. It is now reported if both the markers
and the objects are of a later tenant (`it_finds_a_tombstone_that_has_been_put_back…`). Accepting that rollback writes nothing, so the report stays until the name is created again.
A second review found that it was still called sound if the markers could not be listed. They are now reported as unchecked (`it_does_not_call_such_a_tombstone_sound…`).
Since [a later bug](old-tombstone-purged-a-living-tenant.md), the markers alone judge a tombstone too, and accepting that rollback writes a new one.
