# A new handle took a deleted tenant or a replaced owner for the present one

## How it showed

After a restore of the controller's records, `tidewell get` without `--lsn` printed a replaced owner's lost log, and a
deleted tenant's page. In the library, a handle that was made after its name had been used again read the deleted tenant if
it asked for the marks first, and its writer stopped with `no_such_tenant`. `explain` returned a replaced owner's lost log.
`save` and `raise_horizon` were refused for good by a replaced owner, about log that was durable.

## The cause

Only a read at a bare position had the controller confirm a handle's incarnation. Any other first call went by the cached or
unconfirmed route, and bound the handle on that server's word. A position that was built from its answer named a generation,
and so passed every later check. Final refusals were never checked at all.

## The fix

A handle that is not bound yet waits for a confirmed route before any call but a read that names a generation. `explain` always
does. If no controller answers, a call other than a read goes by a cached route that was once confirmed. After `conflict` or `invalid`, the client has the route confirmed, and asks again if it has changed.

## The test

`promises/stale_routes.rs` on real processes, and `client/tests/scripted/stale.rs`.

## What the fix cost

Availability. A new handle's first call takes one more lookup, which takes seconds to fail if the controller is frozen. Each
`explain` needs the controller. While no controller can confirm the route, a true `conflict` or `invalid` of a call is reported as `unavailable`
at the deadline. A leader that began during an outage of the store confirms no route, so commands such as
`tidewell tenant show` wait for the store then. Handles that are in use, and running writers, go on without a controller as before.

## Attempts to break it

An independent review found that the fix gave up too much: with the controller down, a new handle could not open a writer or flush although
its client had the route. The serving lease has since kept a deleted tenant's server from answering, so such a call now goes on
(`a_new_handle_goes_by_its_clients_route…`), and the promise has its former wording again. In that case alone a new handle
relies on the lease, as every handle that is in use does.
