# A forced deletion ignored a deleted tenant that a restore had brought back

## How it showed

An independent tester of the operator's tools found it. A tenant was deleted and purged, and an earlier backup was copied over the bucket while the same leader ran. `scrub` reported that the index had gone back.
`tenant delete --force` answered `no_such_tenant`, and the index and the layers stayed until the leader had changed. No data was lost.

## The cause

Once a leader had written a tombstone for a name, it refused every further deletion of that name without a look at the store.

## A fix that was undone

992fe65 had a forced deletion of such a name look it up first, as `accept-rollback` does. A forced deletion that had been delayed then did the same, and
[deleted a tenant that an operator was bringing back](a-late-forced-deletion-deleted-a-restored-tenant.md). The leader is not told of a restore, so it cannot end a ticket at one.
A ticket that expires only shortens the time in which that can happen. This bug loses nothing, so the fix was undone.

## The fix

The leader now checks each deletion against a read of the name's head. The request names the version or the corrupt index that it is meant for, so a delayed one is refused.

## The test

`force_deletes_a_tenant_that_has_come_back_in_the_term_of_its_deletion`.
