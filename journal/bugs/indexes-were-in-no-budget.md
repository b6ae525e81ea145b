# The indexes of attached tenants were in no budget

## How it showed

A server attached whatever it was given, and let every index grow. On a server of 500 MB that was written to, appends were often refused from
1.5 million layers on, and at 1.84 million the process peaked at 548 MB. One that attached 2.9 million layers took 488 MB before its first request, and took no log.

## The cause

The cache and the other budgets give way to whatever the process keeps, but an index cannot be evicted, and nothing bounded the indexes themselves.
The store also kept an entry for every layer that the process had uploaded, for as long as that layer lived.

## The fix

Indexes have a limit: 70% of `--memory-mb` less 100 MB, and at least 250 MB. An index counts for four times the stored size of its chunks, 144 bytes for
each tile of its root, and 16 KiB for its attachment (`remote/index/footprint.rs`). The root alone tells that, so an attach is refused before it has
fenced anybody or read a chunk, and an index counts for the same after a restart. With 1.5 million strata of one layer, the count was 234 MB and the process had grown by 242 MB.

- At seven eighths of the limit, a server refuses moves and the first attempt at an attach. The controller then tries the other servers
  (`controller/src/placement/room.rs`). A planned move ends before its record changes, so the owner goes on serving.
- A tenant that is ordered here a second time may fill the whole limit. That follows 5 s later if no other server has taken it.
- Appends are held before fifteen sixteenths, those of the largest indexes first. So all that grew on a server fits there again after a restart.
  Reads, flushes, compaction and expiry go on, and the hold ends when they or a move have made room.

A layer's entry in the store's table of pins now goes when a commit names the layer.

Loading chunks on demand would lift the limit, and was not tried: a read of the past would have a third wait, and the sweep and the count of shared images need the whole map.

## The test

`tenant/tests/tenant/index_memory.rs`; `indexes_take_no_more_than_they_count_for`, by the allocator; `controller/src/placement/tests/room.rs`; and the two tests of room in
`controller/tests/scripted/refusals.rs`. The test that showed the bug now sets the new limit, where it used to set the memory that is shared.

With 2.9 million layers in nine tenants, one real server of 500 MB served eight and peaked at 369 MB. The ninth went to a second server when that came.
Restarts, a failover and the return of that server each ended in the same placement.

## What it cost

Availability, where the process used to pass its memory. A tenant that fits on no server is not served until there is a server with room.
A server whose indexes are full takes no log from its large tenants, and in the end from none. Nothing moves tenants off it by itself. A restart of a server above seven eighths serves its last
tenants about 5 s later. The layers of wide strata count for about half as much again as they take. An image that is shared counts once for each use, which is what it takes during an attach.

`throttled_by` has the new value `index_memory`, and an earlier Rust client cannot parse a state or a status that has it. Each of a move's two prefetches reads the root once more.

## What followed

The limit caused two bugs. [A failover could hold every append on a server](a-failover-held-every-append.md), which changed the steps above.
[A tenant that fitted nowhere could not be deleted](a-tenant-without-room-could-not-be-deleted.md).

## Attempts to break it

An independent review filled real servers of 500 and 2,000 MB to four fifths of the limit, and then flooded, drained and failed them over. It found the two cases above, that
[the log did not give way in time](log-and-indexes-shared-no-budget.md), and that [ended indexes were kept](ended-indexes-stayed-in-memory.md). A writer cannot set `layer_bytes`, and
a flush after each tiny append left it about 20 layers. An index of over half the limit that is attached again on its own server is often refused once, since the old one still counts, and is served 5 s later.
