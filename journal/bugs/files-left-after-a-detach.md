# A tenant that left during a flush or a compaction left files behind

## How it showed

Twenty seconds after a move, the old owner had no tenant and still had a file of it. No answer was affected, and the file could be
evicted for room. But the test of a frozen server that returns waits for an empty disk, and failed in 22 of 232 runs on busy cores.
A compaction that failed left its output on the disk in the same way.

## The cause

A detach evicts the layers of the tenant's view. A compaction writes its output to the disk before its commit puts it into the view,
and a flush does so while it is still encoding. Those writes are tasks of their own, so a file could even appear after its job had
ended. A flushed layer that was in the view escaped too, if its upload still pinned it when the eviction ran.

## The fix

Every new layer is *provisional* (`cache/src/staging/provisional.rs`). When the guard is dropped, it cancels the writes that have not
begun, waits for all that can still pin or write an extent, and evicts the layer. A job keeps its layers only once they are in the view
and uploaded, and only if the attachment is still alive after that. So either the detach finds a layer or the guard removes it. The
eviction goes by the layer's identity, and cannot touch the files of a later attachment.

## The test

`a_tenant_that_is_detached_at_any_moment_of_a_flush_or_a_compaction_leaves_no_file` and `a_compaction_that_fails_leaves_no_file`, in
`tenant/tests/tenant/leaks.rs`. The test of the frozen server is unchanged.

## What it cost

One small allocation for each new layer. If a commit lands after its attachment has ended, a later attachment on the same server
fetches that layer from the store.

## Attempts to break it

In an independent review the test of the frozen server passed 108 times in 108, with 12 copies at once on 4 cores. But files outlived their tenant in three other ways:

- A read that was fetching when its tenant was detached or fenced brought files back after the eviction.
- A tenant came back to a server that had not noticed losing it. Files that the other owner had compacted away stayed.
- A tenant was detached while a higher generation was being attached, and nobody evicted the earlier attachment's files.

`tenant/src/host/leftovers.rs` now waits for an ended attachment's reads and downloads, and then evicts the layers that no later attachment names. A
read that needs the disk or the store is counted for that. Each case has a test in `leaks.rs`.

A second review replaced an attachment, or detached it and attached again, at six moments of a flush whose upload was held. Only the
files of durable layers stayed, and none after the last detach.
