# A creation that timed out lands after a denial (open)

## How it showed

An independent test of the fixes for repeated requests, by a model, found it. A creation was delayed in the network, and its command timed out. A purge of the name got `no_such_tenant`. The creation then arrived, and made an empty tenant.

## The cause

A denial writes nothing, so the name keeps the version that the creation names.

## Why it is open

The late request has the same bytes as a fresh one, so only a new version can stop it. Every denial, even that of a lookup, would have to write an index that is never deleted. That breaks the promise that bad input changes nothing, and lets any token fill the bucket.
A ticket like a migration's, which a denial voids, would work in one leader's memory. But clients that poll for the name would then void the ticket of every real creation. Neither was built.

## The test

`a_creation_that_timed_out_does_not_land_after_a_deletion_found_no_tenant`, in `crates/tidewell/tests/promises/names/repeats.rs`, is marked as expected to fail.
