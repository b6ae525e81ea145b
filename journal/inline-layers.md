# A small commit takes one request

## The problem

A client that waits for each commit, as SQLite does, waited for three PUTs in series: the layer, the
root and a floor marker. Numbered indexes remove the marker. The layer's own PUT goes too if the
index object carries the layer. That leaves the engine with a tiny layer for every commit, up to 30
a second, each of which keeps an index object alive.

## What it gains

Each client appends one small record over HTTP and then flushes, for 12 s. There is one server and
one tenant, and the emulator answers after 30 ms. The machine was overloaded by other work, and the
new binary was a development build while the old one was a release build.

| Clients | Design | Flushes a second | Median | 99th percentile | PUTs for each flush |
|--:|---|--:|--:|--:|--:|
| 1 | Layer, root and marker | 8.8 | 102 ms | 222 ms | 3.74 |
| 1 | Inline layers | 26.2 | 36 ms | 50 ms | 1.04 |
| 16 | Layer, root and marker | 97 | 126 ms | 338 ms | 1.02 |
| 16 | Inline layers | 226 | 64 ms | 99 ms | 0.13 |

The PUTs include compaction's. Of the two round trips that one client saves, the numbered index
accounts for one and the inline layer for the other. The figures below for the options that lost
are counted from their designs. They were not built.

## Several flushes at once

An index holds one inline layer, and a tenant has one commit in flight.

| Option | A flush waits for | PUTs for N flushes |
|---|---|---|
| Queue one inline layer for each flush | Up to N round trips | N |
| Carry the first, and upload the others meanwhile | Two to three round trips | About N |
| **Leave the memtable open until the commit in flight ends** | At most two round trips | 1 |

The last is ordinary group commit. The request is remembered in the log, and not by its caller, so
a flush that has timed out still happens. The second option remains for flushes that nobody asked
for, such as those for want of memory, which must not wait.

## Who merges them

| Option | PUTs for each commit | Drawback |
|---|--:|---|
| The compaction planner, at six deltas | 1.33 | Each job's commit holds up a flush, and a job that waits 5 s in the queue gets the tenant slowed. |
| A task of its own, at 32 layers, with its own commit | 1.06 | One flush in 32 waits two round trips. |
| **The same, and the next flush commits the merge** | 1.03 | The merge waits up to 2 s if no flush comes. |

The planner and that task must never choose the same strata, since the second commit would be
refused and end the attachment. So the view has one boundary, which only rises. The planner sees
what is below it, and the task owns what is above it. The boundary is in the view so that nobody can
pair a new boundary with an old index.

The task has no retries. Whenever something is wrong, it moves the boundary past its layers, and
compaction treats them like any other deltas. It does the same after 2 s without a commit. So a
tenant that only trickles keeps as few layers as before, and its first read after a failover needs
no more requests.

## Wrong guesses

- **That the run need not count as debt at all.** A tenant whose merges the store refused passed 400
  layers, where the limit is 240. The run now delays no append, but counts towards that limit.
- **That the merge should load nothing but its inputs.** It could then not cut chains that begin
  beneath it. In a test of a page that gets three records in each flush, 242 of 2,100 positions
  needed over 128 records. The merge may now spend 0.5 s on such loads.
- **That an inline flush takes no more memory than an upload.** In an outage it also keeps an open
  proposal, about 5 KB for each tenant. That is now charged to the memory for log.

## What it costs

- While a tenant commits more often than every 2 s, a read that misses the page cache may meet
  about 32 more layers. A chain that grows in the run is cut only when the run is merged: 2 of those
  2,100 positions needed between 129 and 256 records until then.
- The log in a merged run stays in the bucket for two more minutes, inside the superseded indexes.
- The newest flush and the head are one object, so they are lost together.

## A stall that excused itself

A compaction that makes no progress gives way to others after 12 s, unless the store seems to be
down. A job whose own reads hung could make it seem so, if nothing else was reading. The tests had
hidden that, because their owners read the index to renew a lease. Only an outage of writes now
excuses a stall.
