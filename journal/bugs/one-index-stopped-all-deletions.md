# One unanswered index stopped a server's deletions for every tenant

## How it showed

A deletion of one tenant's dropped layers had waited for over 2 s, and the store then did not answer reads of that tenant's index. Another tenant on the
same server compacted. Its dropped layers were still in the bucket a minute later, and went only once the first tenant's index answered.
That cost space, and no answer was wrong. An independent tester of the core found it.

## The cause

[An earlier fix](a-queued-deletion-removed-restored-layers.md) has the deleter review a deletion that has waited, by reading the tenant's index and markers.
A review is repeated until the store answers. A server had one queue of deletions, and each batch waited for the reviews of all its tenants.

## The fix

A batch waits 5 s for a tenant's review. It then goes on without that tenant's keys, which are set aside in a second queue. There they are reviewed again, for as long as
it takes, and deleted only if that review passes.

Leaving those keys to the sweep would have been simpler. But every outage of over 5 s would then have left the queued garbage in the bucket for 12 hours or more.

## The tests

`an_unanswered_index_holds_up_no_other_tenants_deletions` and `a_deletion_that_was_set_aside_spares_restored_layers` (`remote`).

## What the fix cost

A batch with a key of such a tenant is late by 5 s, and its other tenants are reviewed once more. A server can have two of these batches in flight, and queue twice as many keys.

## What remains

The second queue is shared. So keys that an outage or a very slow store has put there can still wait for another tenant's index, unless their own tenant's sweep removes them first.
`a_deletion_that_was_set_aside_waits_for_no_other_tenants_index` (`remote`) shows that, and is expected to fail.

Nothing remembers that a tenant has been set aside. If it keeps committing, every batch of 1,000 keys can wait 5 s for it, which allows 200 keys a second, floor markers included.
An independent tester who attacked this fix found that: beside one such tenant, seven busy ones gathered 5,000 dropped layers in 45 s.
`an_unanswered_index_delays_other_tenants_deletions_only_once` (`remote`) shows it, and is expected to fail.
