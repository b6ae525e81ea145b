# Branches and restores that copy nothing

A copy of a 1.2 GB database took 52 s with a script, and undoing a mistake failed above 62 MiB. The aim was a
branch in 0.5 s at any size, on any server, that outlives its parent.

## The design

A branch's index names its parent's layers, and the last stratum ends inside them. So reads know nothing of
branches. Reading through the parent, as Neon does, would tie both to one server, forbid deleting the parent,
and make depth cost time. The difficulty moves to deletion, which
[rules B1 to B7](../docs/index-protocol.md#branches) settle. Three of them differ from the first design.

| Question | First design | Built | Why |
|---|---|---|---|
| How does a sweep know that a branch is being made? | The states *pending* and *failed*, which every leader must resume or clean up | The branch's attach index is the head | Rule 11 already cancels a change at the next attach. That saves a commit and two states. |
| Which index of the parent is cut? | Its head | The one that lent, by its receipt | It saves a listing. The parent may also be deleted, or raise its horizon, once it has lent. |
| What does a forced change know of the borrowers? | Nothing, so sweeps stop until an operator has every head in the bucket read | Each has an empty key | One PUT beside the parent's commit replaces a command and a scan. A scan would also miss a purged middle generation. |

A purged parent that still lends is purged again every five minutes. A weekly purge would have left its layers
for a week after its last branch had gone. Telling it of that end would need a record for each branch.

## What it takes

`scripts/time-branches`, with a store of 20 ms, on an AMD EPYC. These are medians of nine runs of the whole
command, with the slowest in brackets. The binary was a test build and the machine was overloaded, so they are
upper bounds. At the default size, 8,000 layers are half a terabyte.

| Layers | Branch | Restore | Undo |
|--:|--:|--:|--:|
| 4 | 296 ms (350) | 270 ms (304) | 268 ms (314) |
| 8,000 | 402 ms (441) | 453 ms (562) | 440 ms (509) |

A large index adds two waves of requests, which read and write its chunks. A cold read took 105 ms at depth 1
and 89 ms at depth 100, and in another run 56 and 65 ms.

## What checks it

The model `branches` holds in eight scenarios, and catches 15 broken variants. The simulation branches, restores
and deletes tenants in one seed of ten. It caught each of four planted bugs:

| Planted bug | First seed that caught it | Branching seeds before it |
|---|--:|--:|
| A commit deletes what is lent | 178 | 2 |
| An undo takes the first restore | 377 | 21 |
| A sweep passes a pending branch | 388 | 32 |
| A sweep does not read the grandchildren | 581 | 45 |

The walk reads a borrower's head without the leader's receipts, which the first design demanded. It needs none: a tenant
only ever loses foreign layers, so a head that has gone back names all that the lost ones did, or else looks pending.

## What the design had missed

- A shortened stratum keeps its parent's range of times, and `lsn-at` skipped lists on the strength of such
  ranges. It now searches again if a range has promised an entry that is not there.
- Cached files go by layer, so a branch that was deleted, moved or compacted evicted its parent's. It now leaves
  the files of a tenant of the same server.
- A SQLite lock is a page like any other, so a branch would have begun locked. A lock at or below
  `inherited_lsn` does not count.

The store's queues and the cache still charge a borrowed layer to the tenant that wrote it.
