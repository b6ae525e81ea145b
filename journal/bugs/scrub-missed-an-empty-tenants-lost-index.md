# `scrub` missed the lost index of a tenant without layers

## How it showed

An independent tester of the operator's tools deleted the index of a tenant that had no layer yet. The tenant was `corrupt`, but `scrub` of the whole bucket called it sound.

## The cause

`scrub` took its names from `indexes/` and `objects/`. Such a tenant has keys only under `floors/`.

## The fix

It also audits every name that has a floor marker. A marker is written only after an index, and no index is ever deleted, so a marker without one shows a loss. An origin alone does not, since it is written first.
If `floors/` cannot be listed, the report says that it is unchecked.

## The test

`it_finds_the_lost_index_of_a_tenant_without_layers` in `remote/tests/remote/scrub.rs`.

## What it cost

One more listing in a `scrub` of the whole bucket, of a few keys for each name.

## The attack on the fix

An independent tester scrubbed 129 names with 40 lost indexes and short listings, and made 286 scrubs of a sound bucket under load, and found nothing.
