# Probes kept a busy leader busy

Ten load hosts each began 256 creations at once, over TLS, on [separate machines](../ten-servers-in-zones.md). After
100 s only 1,950 tenants existed, and `tidewell status` said that the leader was silent. Its two cores were saturated. It
accepted about 2,700 connections a second, and 3,600 more lay closed in its queue. It was well again within 6 s of the load's end.

A call to a controller may rightly take long, so after 0.5 s the client library asked that controller for `/healthz`. It did that for
each call, on a second connection. The 2,560 calls and their probes were twice what the port holds, so probes waited for over
their second. Each call then closed both connections, went to the next controller, was redirected, and began again. The leader spent
its time on handshakes with clients that had left.

| Option | Verdict |
|---|---|
| Give probes longer | Not built. That delays every takeover from a frozen leader, and a larger crowd does the same again. |
| Bound the calls of each client | Not built. Drains and restores would hold up quick calls, and more clients would do the same again. |
| A client's calls share what they hear from a controller | Chosen. Any answer shows that it is alive, and one probe at a time serves all calls. |

A call still leaves a frozen controller after at most 1.5 s. The probe also no longer queues behind the calls of sessions.

With only that change, the same hosts created and filled 40,000 tenants in 92 s, on the same machines. Each figure is of one run.
The tests are in the client's `busy_controller.rs`. Before the fix, 15 of their 30 calls left a controller that was answering
the others, and a frozen one got 30 probes.

## What remains

Thousands of clients with one call each share nothing, so they could still do this. That has not been run.
