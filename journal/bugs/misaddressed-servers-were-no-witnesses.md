# Servers with wrong addresses did not count as in sight, and frozen ones kept their tenants

## How it showed

An independent tester found it by attacking [an earlier fix](a-wrong-address-blocked-a-failover.md), which was incomplete. Of five servers, two advertised another's address and two were frozen.
The frozen servers' tenants were still not served after 40 s, although the leader heard three servers of five. With right addresses they were served after 7 s.

## The cause

A failover needs as many witnesses as there are doubtful owners, since the controller may be the one that is cut off. A server with a wrong address was no longer doubtful, but only a server that was well could be a witness.

## The fix

A server whose only fault is its address counts among the witnesses, once it has been in sight for as long as a failover takes (`Roster::failed`). One witness must still be well, since only such a server takes tenants.

## The tests

`servers_with_wrong_addresses_count_as_in_sight`, in `controller/src/placement/tests/failover.rs`, fails without the fix. `a_server_with_a_wrong_address_is_no_witness…` shows that one which has just come back into sight does not count.

## What it cost

A single well server can now be given the tenants of more servers, as of all four others here. No format or message has changed.
