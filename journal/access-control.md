# Access control

A port was open to whoever could reach it. The read path has a few microseconds for each page and
many tenants share a connection, so the question was how to check every request without paying for it.

## Tokens

A token is a JWT signed with Ed25519. With a shared secret, every server could make tokens; this way
a server has only the public key, and any JWT library can issue them. Nothing else was built.

`cargo run --release -p tidewell-access --example cost`, on a machine that was busy with other work:

| What | Takes |
|---|---|
| Verifying a signature | 52 µs |
| A token that the server has verified before, found by its SHA-256 | 0.3 µs |
| Checking one read, with 1 tenant or 4,000 on the connection | 14 or 16 ns |
| Of that, the coarse clock | 7 ns; the exact one takes 22 |

So a token in every frame would cost 0.3 µs and 200 bytes for each read. Instead a connection presents
a token once, and keeps a table of tenants and expiry times. The clock is read for every request. A
timer that swept the table would save 7 ns, but a server that wakes from a pause would serve expired
tokens until it fired.

The client keeps no record of what it has presented where. It sends the request, and if that is refused
as `unauthorized` it presents its token and sends it again. That costs two more round trips for a
tenant's first request on a connection, and nothing afterwards. A renewal and a new connection are the
same case.

Two holes showed while the checks were being written:

- A read may wait for weeks for a position that is far ahead, and would then return data written long
  after its token had expired. A wait now ends with the token.
- The client looked all its tenants up in one request, so one tenant's expired token would have stopped
  the others' writers. It now makes one request for each token.

## One gate, closed by default

A check in each handler can be forgotten. So the loop that accepts HTTP connections checks the request
before any router sees it, by one table (`access/serving/rules.rs`), and a path that is not in the
table needs administration. The test finds the routes in the routers' source and has a table of its
own, so opening a route takes a change in both.

A token to write cannot raise the horizon or change the retention. Then a compute that is broken into
can write nonsense, but the history from before that is still there.

## TLS

It is a third kind of `Stream`, so the loops that use one did not change, apart from a flush. Listening
beyond loopback takes TLS as well as keys, since a token that is seen can be used.

At 50,000 reads a second in batches of 8, with 5 MB/s of log, a server took 0.53 and 0.58 cores without
keys and 0.63, 0.64 and 0.66 with `--secure`: roughly 2 µs for each page. The machine was overloaded, so
the waits of those runs say nothing, and a third run without keys was starved altogether.

## Whether the tests can fail

Nine faults were planted in one build: a route left open, a flush taken for a read, a wait that outlives
its token, headers in the log, a share for each connection, a stranger's large frame kept, half a frame
kept for ever, bodies not charged, and no stranger ever evicted. Eleven tests failed, among them the one
that is meant for each fault.

## What it does not do

- A token cannot be withdrawn, other than by replacing the key and restarting. Keep them short.
- A token is for a name, and not for one incarnation. Its [time of issue](charging-at-the-front.md)
  was added later, to keep it from the next tenant of that name.
- Servers and controllers have tokens for administration, so a server that is broken into is an
  administrator. It has the bucket's credentials in any case.
- etcd is reached without a client certificate or a password.

[Bounding clients](unruly-clients.md) has the limits on floods.
