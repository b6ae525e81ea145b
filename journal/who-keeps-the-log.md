# Who keeps the log that is not yet durable

## The problem

A server acknowledges log as soon as it can be read, and saves it to the object store much later. It
has to: a layer and an index PUT for each of 4,000 tenants costs $10,400 a month every 10 s, and
$1,700 every 60 s. For that long, the server's copy is lost by any crash, wipe or move. Somebody else
must have it.

## The options

These were weighed, not built. The figures follow from the design's.

1. **A write-ahead log on the server's disk.** It survives a restart, but not a wipe, a dead server or
   a move away from a frozen one, so a second copy is needed anyway. It would add 500 MB/s of synced
   writes to the disk whose read latency is the main number, and make local files a source of truth.
2. **Acknowledge only what is in the store.** Then nobody need keep anything, but readers wait for two
   PUTs, and the requests cost many times what the storage does.
3. **Copy the tail to other servers.** That is a replicated log with its own consensus and repair,
   beside the log service that Tidewell already has.
4. **The writer keeps it.** The log's writer has the bytes already, and forgets them only when told
   that they are durable.

We chose the fourth, and put it in the client library, so that no user writes recovery code.

## What it takes

**Proof that it is the same log.** After a loss, another writer can reach the same position with
other entries. So the writer remembers the digest at the end of each append, and believes a server's
mark only if it is one of those. That one rule covers a lost acknowledgement (the server is further
along our history), a crash (it is less far) and a second writer (it is not on it). Digests are kept
for each append and not for each entry, which is enough because a server's marks are always ends of
appends. Resent appends are regrouped, but only at old ends.

**Noticing while idle.** A writer with nothing to send would never learn that its tail is gone, and
readers at its newest position would wait for ever. Polling costs wake-ups for thousands of quiet
tenants. So a writer parks one watch at the server, and only while the server holds log of its that is
not durable. A watch waits for durable to rise, and a new owner has the same durable position as the
old, so a watch that was simply sent again would hear nothing. After any error, the writer first
reads the marks. That also keeps it from sending a megabyte with each retry to a server that is gone.

**A bound.** A full writer holds its user back, and asks for a flush at half full so that this is
rare. Writers may share a budget too. When that is half spent, only those that hold more than a
quarter of an even share flush, because each flush costs PUTs and small writers would free little.

**No inheritance.** A new writer cannot resend what an earlier one left above durable, so it has that
saved before it builds on it, and fails if it was lost.

## What it costs

Memory at the writer: rate times the delay to durability. And if writer and server die together, log
that was readable is gone. That is why only *durable* means saved.

Processor time, for one thread with 400 writers of 250-byte entries, against a stand-in server on
loopback (release build, three runs of 2 s on a shared, busy machine):

| Entries in an append | Entries a second | CPU for each entry |
|---|---|---|
| 1 | 300,000 to 330,000 | 2.4 to 2.7 µs |
| 10 | 1,300,000 to 1,540,000 | 0.55 to 0.68 µs |

An append costs about 2 µs whatever it holds. With one in flight for each tenant, appends grow as
the load does, so the cost of an entry falls when it matters.
