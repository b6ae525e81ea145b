# The limit on stored bytes leaves the server's copies out

## The problem

An import of 102 MB under a limit of 150 MB was full after 172 small commits, because compaction had copied it into image layers. And since a compaction could
fill a tenant at any moment, [each index promised the next owner all the room that its owner had](limits-and-usage.md#a-resend-must-not-find-the-tenant-full).
A tenant that had moved therefore [passed its limit](bugs/a-moved-tenant-is-not-full-at-its-limit.md) by that room. Cuts reserved room too, and
appends waited for merges to give it back.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| A new owner takes any WAL for a grace period | A full tenant could grow after each move or restart, and a late writer would still be refused. It needs a timer, and three tests and an independent check that a tenant stays full would have gone. |
| No images near the limit | The tenant's reads would get slower as it fills, and a limit would decide about compaction. |
| **Count only the deltas and the images that they begin from** | Compaction then hardly raises the count, so the room that an index promises is room that the tenant still has. |

We first had an index promise only the WAL that was not durable. A review showed that to be too little: a writer that resends with more commits than before uses more room, and
was refused within a few kilobytes of the limit (`resent_wal_is_refused_as_full.py`). So the promise of the room stays.

The bucket can now hold more than the limit, by the images that [the planner](../docs/architecture.md#compaction) keeps. Usage gives both sizes. Cuts are only counted: those
of one commit or one merge take at most half of the room, and no append waits for them. The allowance for drops that free nothing stays, since without it a full tenant grows without bound.

## An import is stored once

A tenant without images got them as soon as it was deep, since they seemed to replace nothing. A delta that is over twice all the others now counts as those first images.
Small commits above it are merged, and the import is copied only once they amount to half of it, or once reads have paid for that.

## Commits

The limit on commits delays a commit and refuses nothing. A refused flush would leave its WAL ingested, and so a SQLite commit in doubt. The flushes that arrive during the delay share the
next commit, so a tenant with many writers loses latency and no throughput.

## Saving the counts

[A timer was once rejected](limits-and-usage.md#saving-the-counts) for its cost. It now saves only a tenant that has made no commit for a whole minute and has had 100 requests. Tenants that write pay nothing,
and one that is only read pays at most $0.11 a month.
