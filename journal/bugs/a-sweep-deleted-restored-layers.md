# A running owner's sweep deleted layers that a restore had put back

## How it showed

An operator raised an idle tenant's horizon by mistake, and undid that by putting back the earlier index and then its layers. The tenant's owner kept running.
Its next sweep deleted every restored layer, and after `accept-rollback` the tenant was `corrupt` at every position. No fault was needed.
An independent tester of the operator's tools found it.

## The cause

A sweep judges objects by the index in the owner's memory. It read the stored root only to see whose it was, and an earlier root of the same attachment passed.
The [review that compares sequence numbers](a-queued-deletion-removed-restored-layers.md) was made only for a deletion that had waited for over 2 s.

A search of the other paths that delete found a second hole. The deleter counted those 2 s from the moment at which it was handed the objects.
But a commit can wait for any length of time between the PUT of its root and that moment, for its floor marker or for a lease.
If the index was put back during that wait, the deleter removed the layers that it named without a review.

## The fix

A sweep stops with `corrupt`, and deletes nothing, if the stored root is behind the owner's last commit. It reads that root after its listings, so a restore during a long listing is noticed too.
The deleter counts its 2 s from the sending of the root. The purge needed no change, since it looks for a rollback after each page that it lists.

## The tests

`a_sweep_that_begins_after_a_restore…`, `a_sweep_that_was_listing…` and `a_commit_that_waited_for_its_marker…` in `restored::` (`remote`).

## What the fix cost

A sweep makes no more requests than before. A deletion whose commit took over 2 s costs one more GET and one more listing, and is left to the next sweep if the tenant has moved meanwhile.
The [two cases that no server can prevent](a-queued-deletion-removed-restored-layers.md#what-remains) remain.

## The attack on the fix

An independent tester made 38 restores and 561 sweeps under load. No sweep was refused wrongly. A deletion that is sent within 2 s of its commit still [removes layers that were restored meanwhile](a-queued-deletion-removed-restored-layers.md#what-remains).
