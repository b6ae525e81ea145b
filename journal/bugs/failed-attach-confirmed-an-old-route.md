# A failed attach confirmed a route from old records

## How it showed

The controller's records were set back, the server that they named restarted, and the tenant's index was damaged or had gone
back. Generation 6 had answered, and lookups gave a confirmed route in generation 2. No wrong bytes were served, since the
tenant was `corrupt`.

## The cause

A server's registration raises the generations of its tenants and leaves them attached on record. The server then vouches for
all that it does not report as lost or unchecked. It counted a failed attach as checked, although an index that is refused
says nothing about later generations.

## The fix

The check that follows a registration reports a failed attach as lost at once, where that used to take 30 s, and lists it as
unchecked until then. The controller orders the attach again and so learns of the damage itself. It confirms the route only
after an attach has succeeded. Meanwhile a lookup is told of the damage in place of the unconfirmed route, so that clients
get `corrupt` and do not wait for a confirmation.

A forced deletion had a like fault. It waives the floor and attaches an index that has gone back, and did so in a generation
from the old records. It now takes one above the floor.

## The test

`replaced_owners::an_attach_that_finds_damage_confirms_no_route_from_old_records`, on real processes. It also demands
`corrupt` for a new client, a drain of the server, and a forced deletion. The second fault has
`a_forced_deletion_attaches_an_index_that_has_gone_back_only_above_its_floor` (`controller`).

## What it cost

Each registration takes one more generation of a tenant whose attach has failed. An HTTP request for that tenant through the
controller is held for `--hold-ms` before it is refused as `corrupt`, which used to begin only after 30 s. No format changes.
If the index has gone back and the route is unconfirmed, a forced deletion over HTTP first gets a `conflict` that says to delete again.
The library does that by itself.
Servers of an earlier version still vouch for such a tenant.
