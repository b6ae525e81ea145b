# An adoption stored a garbled upload

## How it showed

An independent test of the operator's tools, by a model, found it. On a store that ignores CRC-32Cs
and verifies signed payloads, a proxy flipped one bit in an upload of `init --adopt`. The command
succeeded, and the tenant was `corrupt`.

## The cause

Only the probe of the store turns signed payloads on, and the adoption made none. Nor did `init` and
`endpoint`, which write labels.

## The fix

An adoption probes the store before it claims a backup. `init` and `endpoint` always sign their
payloads.

## The test

In the index's `tests/remote/backup/only_copy.rs`:
`an_adoption_stores_no_garbled_upload_although_the_store_ignores_checksums`.

## What it cost

Four round trips. On a store that verifies nothing, adopting a backup needs
`--accept-unverified-uploads`, as its servers do.
