# A server stayed well although its address for clients led to another

## How it showed

A server's `--advertise` led to another server, and its `--advertise-url` was right. It stayed `well`, and its tenants answered only over HTTP.

## The cause

The other server greets like any, and answers `moved`, as the right one does while a move is under way. So no client reported it, and the controller's probe of the port would have passed.

## The fix

A new frame, *ping run*, names a boot, and any process with another boot refuses it as `moved`. A client that is led astray keeps looking its tenant up. So once a server's tenants have been looked up for 1.5 s, the controller
sends that frame to the server's address every second. The server is `clientless` for as long as the answer is `moved`, and is failed over like any such server.

Only that answer counts. Silence, a refused connection and the `invalid` of an earlier server show nothing, so a server whose port the controller cannot reach stays `well`.
Visits of clients do not refute the answer, since two servers whose addresses are swapped are both visited.

## The test

`a_server_whose_address_for_clients_leads_to_another_is_replaced` in `promises/addresses.rs`, with the case of a right address beside it, and `a_server_is_clientless_for_just_as_long…` in the controller.

## What it cost

One new kind of frame, which clients do not send. One connection a second to each server whose tenants are being looked up all the time.
A server's address must not lead the controller to another server, even if it leads clients to the right one.

## Attempts to break it

An independent tester found [a new bug and two gaps](a-wrong-address-blocked-a-failover.md), which are fixed. With right addresses and constant lookups, 54 restarts moved nothing,
also in clusters with earlier servers. One wrong address was failed over in 7 to 9 s.
