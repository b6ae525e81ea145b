# A verdict ends when its evidence does

## The problem

Two verdicts rested on what tenants did: `clientless` on clients' reports, and `storeless` on stalled
writes. A failover took the tenants away, and so the evidence. Fixed rests of 90 s and five minutes
stood in for it. They kept [a mended server](bugs/a-mended-server-stayed-clientless.md) out, and let
a broken one back in. A fault of the store for one tenant looked like a fault of its server, so only
one server could be blamed at a time, with a probation after that.

## The rule

A verdict lasts while the test behind it keeps failing, so each test must work without tenants. For
clients that is the leader's probe of their port. For the store it is a trial:

1. A tenant's write, large read or deletion fails in a way that may be the path's fault. That raises a
   doubt about its class, which is its kind and its size.
2. The server makes a request of that class for no tenant, again and again until one succeeds. A fault
   of one tenant's objects ends here.
3. If the trial fails too, the server reports a stall. The leader has two other servers try the class,
   and blames the first once an attempt has failed between two successes elsewhere.
4. The first report that clears that kind of request ends the verdict.

The rests, the probation and the limit of one server are gone. If no server is well, one with such a
verdict takes over from a silent one.

## The options

Only the last was built, so the others have no figures.

| Option | Verdict |
|---|---|
| Rests that double, and are forgotten in time | Still a guess in both directions. |
| Repeat the failed write on its own key, with a wrong checksum | A store that verifies nothing would keep it as an index or a layer. And a path that garbles uploads would pass. |
| A scratch object under `index/` or `objects/` | Every listing, backup and scrub would have to know of it. |
| A scratch object under `probes/`, and a small request that changes nothing under the real prefix | Chosen. One tests the size, and the other the prefix. |

## What it cost

- While a doubt lasts, its server transfers a layer's worth up to four times, pauses for a second, and
  begins again. Two witnesses do so once a second until there is a verdict. On a slow link a trial
  competes with the upload that raised it.
- An idle witness would always beat a server whose link is only full. So for timeouts none is asked
  until all of that server's open writes could have been sent at 250 kB/s, nor while they are
  [too many for one attempt](bugs/a-slow-link-for-all-failed-the-busy-server.md).
- The trial of a layer ends with a multipart upload of one byte. If only its later steps fail, it leaves
  unfinished uploads, which the next server to start aborts.
- A server of an earlier version makes no trials. Its verdict ends when its tenants have left.

## What remains

- A path that fails only one tenant's keys passes the trial, and is taken for a fault of the store. The
  earlier rule caught that, but only on a server that finished no other such write.
- A server with gaps in its heartbeats is still not compared, since overload makes requests time out.
- A deletion trial tests the prefix of layers, and not that of indexes.
