# Tenants were moved to a server that refused the controller

## How it showed

The leader's token had expired, and a server joined. Rebalancing took 10 of 20 working tenants out of service, while
both servers were listed as alive.

## The cause

Probes went to `/healthz`, which needs no token, so a server that refused every call counted as well. The mover ignored
the target's refusal to warm, and changed the route. The attach was then refused for ever.

## The fix

Probes go to `/v1/internal/probe`, which needs the token. A server that refuses it is `unreachable`, and so is given
nothing by rebalancing, a drain, a forced move or a failover. If all servers refuse it, none is a witness against
another, and nothing moves.

That verdict takes 3 s. So a move also ends, before the record changes, if its target refuses to warm as `unauthorized`.
Other failures to warm still do not stop a move, since warming is only an attempt.

## The test

`a_tenant_is_not_moved_to_a_server_that_refuses_the_controllers_token`, in `controller/tests/scripted/refusals.rs`, and
`a_server_that_refuses_the_controllers_token_has_not_answered_its_probe`, in `controller/src/servers.rs`.

## What it cost

A new internal path. A server that is not upgraded yet checks the token and then answers `invalid`, which counts as an
answer. A server that alone refuses the leader's token is now failed over after 9 s, although it may still be serving
its clients.

## Attempts to break it

An independent review read the fix, and ran the original case again together with the later changes. It found no gap.
