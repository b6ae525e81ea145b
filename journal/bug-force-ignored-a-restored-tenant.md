# A forced deletion ignored a deleted tenant that a restore had brought back

## How it showed

An independent tester of the operator's tools found it. A tenant was deleted and purged, and an earlier backup was copied over the bucket while the same leader ran. `scrub` reported that the index had gone back.
`tenant delete --force` answered `no_such_tenant`, and the index and the layers stayed until the leader had changed. No data was lost.

## The cause

Once a leader had written a tombstone for a name, it refused every further deletion of that name without a look at the store.

## The fix

A forced deletion of such a name has it looked up first, as `accept-rollback` does. If the lookup finds a tenant, the deletion goes on as it would under a new leader. Otherwise the answer is still `no_such_tenant`.
A forced request that names no incarnation is redirected to one with a ticket first, so a request whose sender has given up starts no such lookup. A deletion without force is unchanged.

A first version made one lookup for each request. A lookup that finds a tombstone takes over 2 s, and the simulation showed that a client with a shorter deadline was then never answered.
So the leader remembers a lookup until it has refused one forced deletion on the strength of it.

## The tests

`force_deletes_a_tenant_that_a_restore_has_brought_back…` and `force_denies_a_deleted_name_after_one_lookup…` in `controller/src/placement/tests/deletion.rs`.

## What it cost

A forced deletion of a name that is already deleted now waits for the store and about 2 s more, and other requests for that name wait with it. Like every lookup that finds a tombstone, it has the name purged again.

## What remains

If the sender of a forced deletion gave up for good during the lookup, and the restore came later, the next forced deletion is refused on the strength of that old lookup. The one after it works.
`force_finds_a_tenant_that_was_restored_after_an_abandoned_lookup` shows that, and is expected to fail.
