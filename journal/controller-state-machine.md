# One state machine for each name

## The problem

A name's record had seven states, but its real state also lay in 14 side collections of `Placement`,
such as `unfenced`, `doubted` and `interrupted`. One function kept nine of them consistent by hand.
Six expressions chose a server, and two kinds of failure were told apart by the words in their
messages. Most of this guarded an index that was overwritten: floors and lineages detected rollbacks,
three kinds of ticket kept late requests out, and announcements fenced late creations.

[Numbered indexes](numbered-indexes.md) need none of those. They need other things of the leader:
receipts, [revocations](leases-and-revocations.md), and every change as an attach and one commit.

## The choice

Each name has one `TenantState` of nine variants, which carry their data, and one `step` that does no
I/O. The next call, the lease to renew, the revocation to make, the route and the saved record are all
functions of that state. The loop that [converges](controller-converges.md) stayed as it was.

The crate was expected to shrink, and grew from 6,291 lines to 7,122, without its tests. Revocations,
shared lookups, grace periods, undelete and restore take more code than the mechanisms that went.

| Question | Chosen | Not built, and why |
|---|---|---|
| How orders reach a server | Calls, each repeated until it has a typed outcome. | Listing them in the heartbeat's reply makes one exchange of everything. But each step of a move or a deletion would wait up to 0.1 s, or the heartbeat would have to be a long poll. |
| How a renewal stays cheap | Changes with a serial number, kept until the server acknowledges them. | The old hash of the whole list visits 4,000 names for each request. |
| How an attachment hears that it may open | Its server sends heartbeats every 5 ms meanwhile. | A call from the leader cannot carry a lease, which must count from the server's own request. |
| When a planned move revokes | Only if the owner has not ended 0.2 s after the attach, or wins the race for it three times. | A timer from the start of the move would stop reads if the store failed just then. |
| Where a name's version comes from | A read of the head, which also checks the request before an owner is stopped. | The owner knows it, but a tombstone, a corrupt name and a tenant without room have none. |
| Whether a creation names a version | No. A late one makes an empty tenant, and replaces nothing. | The redirect would add two reads of the head to every creation. |
| Whether a dead server can be removed | Yes, on the word of the records. It is never called drained that way. | Demanding its own word would keep it listed for ever. |

A renewal does not wait for the records to be saved, as every other answer does. It names only
generations that were saved before their attach, and a slow disk must not let every lease lapse.

`force` is off by default, because a forced change gives up whatever the lost objects held. It makes a
forced attach only if the name is corrupt. Otherwise a mistyped source would leave a sound tenant
with a damaged index.

## Measurements

These are single runs, or medians of 11 for the first two rows, on a machine that was overloaded with
other work. The cluster had one controller on etcd, three servers, 4,000 idle tenants on one of them,
and the emulator with no latency. The old version was a release build and the new one a development
build, so only the large differences mean anything. The restart and the failover are of a server with
few tenants.

| | Before | After |
|---|--:|--:|
| Create | 17 ms | 26 ms |
| Delete, which now flushes and attaches | 15 ms | 34 ms |
| Delete a name that has no tenant | 2.1 s | 5 ms |
| Create a name that was used before | 2.1 s | 29 ms |
| Restart of a server, until its tenant answers | 2.2 s | 1.0 s |
| Failover after a kill, of which 4.5 s is detection | 6.6 s | 5.5 s |
| The idle leader, in cores | 0.014 | 0.016 |

A restart of the server with 4,000 tenants took 3.8 s until all had opened. The leader collects their
outcomes with 256 calls at a time, which a batch would replace.

## Wrong guesses

- **That an ETag identifies a head.** Two indexes with the same damage have the same ETag, so a late
  forced deletion hit a later tenant. The `etag` now includes the index's number.
- **That a refusal for want of room is final.** A full server that restarts refuses the last of its own
  tenants while the others load, and the leader moved them away. It now tries again for 5 s.
- **That every tenant has a confirmed route.** The client names the incarnation from one. After a loss
  of the records, a tenant that fits nowhere never gets one, and could not be deleted.
- **That a server would tell a writer of corruption.** Only the leader now remembers that an attach
  failed, so a running writer was told `moved` for ever.

The model of the servers in the crate's own tests found none of these. Tests with real processes did.

Five bugs were planted to check those tests: opening after the end of any lower generation, after the
end of one that had never opened, or on the mere guess that the head was released; renewing an
unchecked record; and skipping the second look at a revocation. The second was missed, and has a test now.
