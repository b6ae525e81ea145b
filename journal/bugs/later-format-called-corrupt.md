# A later format was called corrupt

## How it showed

A server that met an index of a later format, as it would in a rolling upgrade, answered with a final `corrupt`. `scrub` said to restore the index
from a backup, and `tenant delete --force`, which the documents advise for such a tenant, deleted the sound tenant. A layer of a later format was
`corrupt` on a store that reports no checksums, and otherwise was said to keep arriving damaged.

## The cause

The decoders had one kind of error for bytes that are wrong and for bytes that are newer.

## The fix

An index whose checksum is right and whose version, kind or kind of setting is unknown fails with `Malformed::LATER_FORMAT`. So does a layer whose footer has a
higher version, unless the store's checksum shows that the layer is damaged. That error is `unavailable` to clients and to the controller, so no forced deletion is ordered,
and a server refuses one that was ordered earlier. `scrub` counts the object as unchecked. An owner that finds such an index knows that it has been replaced.

## The test

`later_format.rs`, in both `tidewell/tests/promises` and `remote/tests/remote`.

## What it cost

On a store that reports no checksums, damage to just the version in a layer's footer is `unavailable` to a reader and no longer `corrupt`. `scrub --deep` still finds it.

## Attempts to break it

An independent review found that such a tenant held up a drain for ever, since its former owner was told to let go only after an attach had succeeded or
had found damage. A later format now counts as damage does there (`a_tenant_of_a_later_format_holds_up_no_drain`).

## A rolling upgrade under faults

An independent review upgraded a cluster of `b87f49a`, with three servers, one process at a time and in three orders, under appends, reads, creations and deletions. Between the steps it moved tenants, killed and paused servers, and erased
their directories and the records. No page was wrong, no durable log was lost, and no deleted tenant came back. An earlier server answered `corrupt` for a tenant that an upgraded one had attached, as
[upgrades.md](../../docs/operating/upgrades.md) says. With a drain before each restart and no faults, that never happened. Stopping everything and starting the new binary on the same bucket, records and directories kept every page too.
