# An `accept-rollback` that failed for a missing chunk had taken effect

## How it showed

An earlier root of a large tenant was put back, and named a chunk that had since been deleted. `accept-rollback` failed as `corrupt`. If the operator then restored the chunk,
the old index was served with no alarm, and the durable position fell. If the operator put the newest index back instead, that was refused as a rollback.
An independent tester of the operator's tools found it.

## The cause

An attach replaces the root first and reads the chunks afterwards, which keeps its race with a committing owner short. For an attach that accepts a rollback, that PUT is the acceptance.
So the new root, its marker and its floor were all in place when the missing chunk was noticed.

## The fix

An attach that would accept a rollback reads the chunks before it writes anything. If one is missing or damaged, and the root has not changed meanwhile, it fails there.
Otherwise it reads the root again, and goes on as before if that names the same chunks. Other attaches are unchanged.

## The test

`an_acceptance_that_fails_for_a_missing_chunk_has_accepted_nothing` (`remote`).

## What the fix cost

An accepted rollback reads the root once more and the chunks twice, if the index has any.

## What remains

A command that times out, or whose chunk is removed between the two reads, can still have taken effect, since the PUT cannot be undone. The index was whole when it was accepted, and the operator's request was running.
`an_acceptance_whose_chunk_is_removed_between_its_reads_has_accepted_nothing` (`remote`) shows the second case, and is expected to fail.

## The attack on the fix

An independent tester tried four kinds of missing or damaged chunk, and about 25 timings. No command that blamed a chunk had taken effect.
