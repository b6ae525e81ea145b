# A mended server stayed `clientless`, so a later crash was not failed over

## Who found it

An independent test of the controller and failover, by a model.

## How it showed

One of two servers was cut off for 13 s while a client used it. The other crashed 15 s after the cut
had been mended. No tenant was served 30 s later, and by the code that lasted for five minutes.

## The cause

The verdict lasted for a fixed five minutes. Only a client's request could end it sooner, and the
server had no tenants. The controller stopped probing the port when the reports stopped. And only a
server that was `well` could witness a failure or take tenants.

## The fix

The controller goes on probing the port while the verdict stands, and the first greeting ends it. A
server that returns from a silence starts without reports. If no server is well, a silent server's
tenants go to one that is only impaired: it is `clientless` by reports, or is blamed for a stall.

## The test

`a_clientless_server_is_well_as_soon_as…` and `a_clientless_server_takes_over_only_if…`, in the
controller's `placement/tests/failover.rs`. `a_server_that_no_client_reaches…` had demanded the rest
although the port greeted. It now keeps the port shut, for five times as long. The simulation's
operator no longer fills such a server.

## What it cost

While a server is `clientless`, the leader opens one connection a second to each server. A server
whose port stays shut to the controller alone is no longer tried again after five minutes, and needs
`node fill`. A failover to a last resort takes 4.5 s, since the quick verdicts need a sound witness.
