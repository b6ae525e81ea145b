# Short leases and revocations, on the server

## The problem

Under [the first lease](serving-lease.md), an owner that was cut off from the leader renewed its
lease by reading its own index. A read leaves no trace, so a successor could count its wait of 2.1 s
only from its own attach. That had two costs.

- Every restart and every failover took 2.1 s longer. A restart of one idle tenant took 2.5 s.
- Each new leader needed two requests to the store for every tenant. With 4,000 tenants and a store
  that allowed 550 requests a second, a server sent 270,000 requests, and reads waited for 44 s.

[Rules S1 to S9](../docs/index-protocol.md#the-serving-lease) turn the question round. A server no
longer asks of each tenant whether it is still the owner. It asks once whether anything has been
revoked. That is cheap enough for a lease of 0.8 s, which is renewed ten times a second.

## What a renewal costs

The check is on the path of every read, and a server may have thousands of tenants. These figures
are counts for 4,000 tenants, and only the last design was built.

| Design | An unchanged renewal | A request | Verdict |
|---|---|---|---|
| An end of lease in each attachment, as before | 4,000 stores under the registry's lock, each of which takes a cache line from the readers | 2 loads | Four times as frequent as before, for nothing |
| One end for the whole server | 1 store | 2 loads | Wrong: the leader must be able to stop renewing one tenant |
| One shared end, a flag `listed`, and an end of its own | 1 store, and no lock | 2 or 3 loads | Chosen |

An attachment that leaves the list copies the shared end into its own. A renewal clears the flag
before it moves the shared end, and a request loads them in the other order, so it never sees the
new end with the old flag.

Extensions (S3) do not move the shared end, although that would make them as cheap. A late renewal
could then list an attachment whose lease had lapsed, and hand it an extension that it had not
earned. They visit every attachment, but run only while the leader is late.

## Opening without a call

An attachment opens at its first renewal, which could be 100 ms away. A call from the leader could
say "open now", but a lease must run from a request that the server sent. So the server sends its
heartbeats every 5 ms while a tenant that it has just attached waits for its first lease.

## Head checks

A running lease needs no check under a new leader. Lapsed leases are checked in a window of 128,
which halves at each quick refusal, down to 8. A timeout does not narrow it, because the keys of a
few tenants can hang while the store is well. At most one check that nobody waits for stands in the
window's queue, which gives waiting requests priority with two mutexes and no priority queue.

`scale::leader_change` lets all leases lapse, and starts a leader beside a store that allows 550
requests a second. This is one run of a debug build, with `TIDEWELL_TEST_TENANTS=4000`.

| Requests to the store | All tenants checked after |
|--:|--:|
| 7,278 | 6.6 s |

The 3,300 above one for each tenant are the store client's own retries. The emulator refuses in no
time, so even eight checks in flight are more than it allows.

## What went

- The leader check, which made an attach wait for a heartbeat. The first renewal now does that.
- The challenge and the weighing of buckets. A server is given its cluster's id.
- The lease of an attach that had found damage. Such a server now keeps nothing and answers `moved`,
  and only the leader says `corrupt`.
- The pause of 100 ms before an HTTP redirect, which was nearly all of a planned move's gap.

## Wrong guesses

- **That a check could keep its read of the revocations across retries.** A commit that had once
  found a revocation reused that read for ever, and never saw it expire. A read is now shared for
  only a quarter of a lease.
- **That clients would hear `corrupt` from the leader without a change.** After `moved`, the client
  looked the tenant up in the background and ignored the verdict, so its caller got `moved` at the
  deadline.
- **That a stopping server could end its heartbeats first.** Its last flushes are commits, and would
  each have needed a head check. The heartbeats now go on until the flushes are over.

## Left out

- An attachment that has not opened takes no log and begins no read, although it safely could. Only
  its prefetch uses the wait.
- Idle tenants are attached 512 at a time, and not at a fixed rate.
- A server remembers the receipts of only the last 10,000 attachments that have ended on it.
- The flags for tests are hidden, and not behind a Cargo feature. The tests that need them run the
  product's own binary, which would have to be built twice.
