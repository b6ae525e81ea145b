# A forced deletion put an index that had gone back into service

## How it showed

A tenant was `corrupt` because its index had gone back, and had no confirmed route. `DELETE /v1/tenants/T?force=true` was refused with
`conflict`, and the tenant was then served without part of its durable log, although nobody had accepted the rollback. The library repeats such
a deletion, but a forced one that was interrupted left the tenant in the same state.

## The cause

A server refused to replace an index that it could read. So the controller waived the floor, had the old index attached, and then ordered an ordinary
deletion. That second step needed the request to be still waiting, and to name the incarnation. A request without a confirmed route names 0.

## The fix

The order carries the floor, and the server replaces an index that is below it, or below its markers, as it does one that is unreadable. A later
tenant than the one that was named is spared. Only `accept-rollback` waives a floor now.

## The test

`rollback::a_forced_deletion_does_not_put…` on real processes, and `force_replaces_an_index_that_has_gone_back…` in `remote/tests/remote/deletion.rs`.

## What it cost

The order has a new field, and a forced deletion lists the markers. An earlier server still spares such an index, so the deletion needs an upgraded one. The
name's generation jumps to the Unix time in milliseconds, as after the loss of a root.

## Attempts to break it

An independent review sent forced deletions without pause at a sound tenant that was committing, changing owners and sweeping on a faulty store. None replaced its index (`force_spares_a_sound_tenant_through…`).
