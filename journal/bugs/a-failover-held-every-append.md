# A failover to a nearly full server held every append there

## How it showed

After a failover had brought the indexes of a server of 500 MB to 241 MB, every append there was held, also those of a tenant with a few layers.
That went on after the failed server had returned.

## The cause

Appends stopped at fifteen sixteenths of [the limit on indexes](indexes-were-in-no-budget.md), and a tenant's second attempt to attach could fill all of it.

## The fix

Two rules together leave room to write (`tenant/shared/index_memory.rs`).

- A tenant that is new to a server may fill 31/32 of the limit. Only one that the server has had since its last detach, or was given as it started, may fill the rest.
- Appends stop a sixty-fourth above where the last attach left the indexes, if that is above fifteen sixteenths, and at 63/64 at the latest.
  The largest indexes are still held first, so just after such an attach a tenant writes if its index is under an eighth of the limit.

Neither would do alone. To refuse newcomers below fifteen sixteenths would keep a full server's tenants from an empty one of the same size.
To move only the point at which appends stop would not help when many small tenants fail over, since they fill whatever an attach may fill.

## The test

`a_failover_to_a_nearly_full_server…` and `tenants_that_fail_over_until_none_fits…`, in `tenant/tests/tenant/index_memory.rs`.
`tidewell/tests/promises/room.rs` restarts a real server whose indexes take 99% of a small limit. It takes all of its tenants back, even if another server has room,
since the controller answers the loss of a tenant that did not fit at first with a second attempt on the same server.

## What it cost

Availability: a failover finds a thirty-second less room on each server. The sixty-fourth is about 24,000 layers at 500 MB. Tenants that use it up are held, as on any server
that is full, and nothing moves them by itself. Each further attach, also after a restart, can raise the point again. A server that has so grown past 31/32 takes all of its tenants back at a restart,
but once they have been failed over, the last of them need a second server.

## Attempts to break it

An independent review found that the point at which appends stop stayed raised after the newcomers had left. The server's own tenants then grew past 31/32, and no longer fitted on a server as large.
It now falls back with the indexes (`what_grows_after_a_failover_has_been_undone…`). At first it did so [only under seven eighths](appends-stopped-too-late-after-a-failover.md).

The review also found that [a restart beside tenants that were waiting for room](a-restart-took-in-waiting-tenants.md) held every append again.

An independent tester ran mixed faults with 18 kills at `--memory-mb 500`. All 4.4 million pages that were read were exact, and the peak was 446 MB.
