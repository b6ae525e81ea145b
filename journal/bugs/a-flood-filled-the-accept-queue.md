# A flood of strangers filled the kernel's queue, and kept a new connection of the controller out

## How it showed

A controller that restarts must open a new connection to probe a server. Under 12,000 bare connections a second, 7 of 11 new connections
to a server of 500 MB had no answer within 2 s. A slower flood had got such a server failed over.

## The cause

Each stranger kept its place for a grace, so a port accepted at most 4,096 connections a second. The rest filled the kernel's queue, where nobody can be preferred.

## The fix

Once more places have been wasted within a second than there are strangers (`access/src/serving/flood_watch.rs`), those get no grace, so the port accepts as fast as it can. The address with the most
strangers loses its oldest (`access/src/serving/strangers.rs`), so a flood replaces only its own connections. An IPv6 network of 64 bits counts as one address.
Against a flood with more addresses than the port has places, an address from which administration has called counts as having 16 strangers less.

The same flood, from 3 addresses or from 50,000, now let all of 91 newcomers in, each within 0.14 s. A port for administration alone was rejected,
since whoever can reach it can flood it too.

## The test

`a_new_connection_of_the_controller_gets_past_ten_thousand_strangers_a_second`, and the two tests `a_flood_from_…`, in `access/src/serving/connection_limiter/tests.rs`.

## What it cost

A client that shares the flood's address, as behind a proxy, has only the time in which the flood replaces all strangers: 10 ms in that run. On a machine with three times more work than cores, 37 of 46 such
newcomers got in. The controller needs one in 9 s. Nothing tells such a client from the flood until it has shown a token, and a grace for it would be one for the flood.
So `a_newcomer_that_shares_the_address_of_a_flood_gets_in` is expected to fail.

A flood that is faster than the server's cores can accept still fills the queue, as one that fills the link loses packets. In one run with four times more work than cores, 6 of 10 newcomers failed.
Only a filter in front of the server helps against that.

## Attempts to break it

The earlier rule also took newcomers that replaced idle connections for a flood, and cut their grace. Only replaced strangers count now (`newcomers_that_only_replace_idle…`).

An independent review shut both ports of a server with no token. Its connections closed themselves after 0.4 s, so none was replaced, no flood was seen, and the queue stood: none of 21 newcomers
got in within 2 s. Showing one token after 0.4 s would have done the same. Now a place is *wasted* however its stranger goes, and so is one that takes over 25 ms to show a tenant's token, beyond 16 a second
(`a_flood_whose_connections_leave_within_their_grace…`). The cost is that one tenant which keeps a port full of its own slow handshakes is taken for a flood, and loses some of them.

That alone was not enough. Each of those connections sent a recorded first message of TLS, whose answer took 0.45 ms of processor time, and a busy machine then accepted only 2,000 a second. So in a flood, only the four oldest
strangers of an address may shake hands, and one other every 2 ms (`a_flood_gets_few_handshakes…`). A flood from dozens of addresses can still keep the cores busy with handshakes.

## A second attempt at the shared address

An independent test showed that case on the real programs. Beside 50,000 bare connections a second, 1 to 3 of 40 clients got in, which showed their tokens after 100 ms.
Other rules were tried on a mock port in Python, with 512 places, the same clients and 20,000 to 39,000 connections a second. Each ran once, on a busy machine. None was built into the server.

| Rule | Clients that got in, of 40 |
|---|--:|
| Replace the oldest stranger, as now | 8 |
| Keep every stranger's grace, and close newcomers | 7 |
| Replace a stranger at random | 31 |
| Leave silent connections in the kernel (`TCP_DEFER_ACCEPT`) | 40 |
| The same, if the flood sends one byte and the client begins with one, as with TLS | 21 |

The mock accepts more slowly than the server, which flatters every row. With random replacement, a client lasts for `t` seconds with probability `exp(-rate * t / places)`.
That is 9% at 50,000 a second with the most places, 2,048, and nil for the 128 of the expected failure.

`TCP_DEFER_ACCEPT` would pass the case as it was shown, but one byte undoes it, and it would stall a client that waits for the server's greeting before it sends its own.

To give every stranger its 0.5 s takes `rate * 0.5` places, and under TLS a handshake for each. A fix needs something that tells a client from the flood in its first bytes, such as a ticket
that comes with its route. That is a change of the protocol.
