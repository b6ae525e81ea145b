# A server with a wrong address kept a frozen one from being failed over

## How it showed

An independent tester found it by attacking [the check of addresses](an-address-for-clients-led-to-another-server.md), which had caused it. Of three servers, one advertised another's address
and one was frozen. After 40 s neither had lost its tenants.

The tester also found two gaps in that check. Two servers whose addresses were swapped kept their tenants while the others had no clients. And lookups by `GET /v1/tenants/T/route`,
which the Python example uses, never had an address checked.

## The cause

A failover needs as many well servers as there are doubtful owners, since the controller may be the one that is cut off. A server with a wrong address counted as doubtful, although the controller heard it and
had its answers. Its own failover needed servers that clients had just visited, which is the evidence against clients that merely report a server. Only the handler for many routes noted lookups.

## The fix

No cut makes another server answer at an address. So such a server is now treated like one whose machine refuses connections: it is not doubtful, and one well server is enough to take its tenants.
Both handlers note lookups.

## The tests

`a_server_with_a_wrong_address_keeps_no_other…` in the controller, and `lookups_of_a_single_route…` in `promises/addresses.rs`.

## What it cost

If most servers have wrong addresses, all their tenants go to the few that have right ones.

## The attack on the fix

An independent tester attacked the fix. Four layouts of three servers with wrong addresses all recovered. One of five servers [did not](misaddressed-servers-were-no-witnesses.md), and has been fixed since.
