# One conditionally written index

## The problem

A tenant moves while its old owner may still be running, paused, or waiting for a request that will
land much later. Something must decide whose writes count, and when an object may be deleted.

## The options

These were compared by reading, not by building all three.

**An index for each generation,** as in Neon (its RFC 025). A new owner finds the newest index of an
earlier generation and writes its own. The old owner's writes go on succeeding, so it cannot learn
from the store that it has been replaced: it must ask the controller before each deletion and each
durable report. That puts the controller on the path of durability, and the history of indexes can
fork. It was the only choice when S3 had no conditional writes.

**Numbered manifests,** as in SlateDB, where creating number N + 1 is the commit. Old ones must be
collected, and once one is gone a stalled writer can create it again and believe that it committed
(slatedb/slatedb#1622).

**One key, replaced only by conditional PUT, and never removed.** The reply to the commit is itself
the proof of ownership. We chose this. A commit is one PUT, an attach is one GET and one PUT, and
neither needs the controller. The price is a store that honours conditions, which every server proves
at start-up in two round trips (38 to 111 ms in twelve runs on the emulator's default profile).

## What it took

- **A 412 is not an answer.** Our own earlier attempt may have landed. So the committer reads the
  root, and only the very proposal that it sent means committed. If it finds a newer owner, that
  owner may have inherited the proposal, so its objects are never given up.
- **`object_store` needed a narrower trait over it.** The plan was to use `ObjectStore` directly. But
  it reports a 409, which settles nothing, and a 412 on creation, which does, as the same error; it
  cannot send one part of an upload again after a timeout; and it cannot list unfinished uploads.
  `Bucket` has one method for each request that we make, and goes by the HTTP status.
- **An attach can starve.** It needs a read and a write with no commit between them. Reading chunks
  only after the fence keeps that window to one round trip, but an owner that commits without pause
  also has a period of one round trip. With steady latencies in simulated time, an attach did not get
  in during 200 commits. So after 64 commits with no gap, an owner waits four round trips (at most a
  second). That costs such an owner about 6% of its commits, by arithmetic. An attach whose link is
  much slower than the owner's still relies on luck.
- **The sweep uses no clock.** The owner keeps a ledger of the names that it has handed out, and a
  name stays claimed until a confirmed index has it or its holder drops it unproposed. An age limit
  would have been simpler, and is what failed in SlateDB (its RFC 0029).
- **An upload can fail after all.** It was meant to retry for ever. But if the store forgets a
  multipart upload, the parts are no longer in memory, so `finish` hands the name back for another try.
- **A download gives up an idle connection** if others are waiting. Otherwise a compaction that reads
  three layers and uploads one waits for itself when connections are few.

## How we know

The tests crash an owner at every request of a flush, a compaction, a collection, a deletion and a
sweep, and run four competing owners under 200 seeds of lost replies and late writes. After every
write of an index and every deletion, they check that no index names a missing object.

Sixteen bugs were planted, one at a time, and each failed at least one test: taking a fresh token;
taking a 412 for a fence; ignoring the nonce; not uploading chunks; leaving no gap for an attach;
letting the horizon fall; dropping a shared image early; purging a later incarnation; sweeping claimed
names, an unsettled proposal's, higher generations or pinned layers; judging, or stamping, by the
local clock alone; keeping an idle connection; and not holding back retries in an outage.

One test passed for the wrong reason at first. A deep scrub called a layer damaged after three bad
downloads, and the test of that passed only because the same fault also spoiled the second read of the
index. The scrub now wants the same bad bytes twice, and the test checks the reason that it gives.
