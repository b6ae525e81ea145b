# Images from kept pages

This design has been removed, because [it could save a wrong page](bugs/a-wrong-cached-page-became-durable.md).

## The problem

`sustained.toml` and `alone.toml` both ended with log that was seconds late. Making images meant reading every delta back and applying
every record, on one core for each tenant, and a tenant 48 deltas ahead of that is held back. Yet such a tenant's pages are all in memory,
and current.

The difficulty is that images are of one position, and kept pages move on.

## The options

Single runs on 32 Intel cores, apart from the first row, which was on AMD.

| Design | `sustained.toml`, late p99 | `alone.toml`, p99 | Its memory |
|---|---|---|---|
| Scanning the layers (`6dbb27d`) | 6.7 s | A third failed | |
| **A long hold** (`6bdb5b0` has it): stop the pages at a position until their images are written | 0.29 ms | 296 ms | 2,900 MB |
| **A snapshot:** stop them only while they are copied | 0.23 ms | **0.37 ms** | 2,465 MB |

The long hold lasted 6 s for 600 MB. Meanwhile 20 layers of log stayed in memory, every read looked through them, and the tenant reached 48
deltas all the same. The snapshot's run also has an upload's end overlapped with the next layer, so the two are not separated.

The copy is an open layer of bases, so it needed no new structure and counts as log. It is given up if the log needs the memory.

Neither design can change an answer. A page is taken from memory only if its last change is at or below the position, and any other is read
from its layers. A planted bug that drops that test is caught by a test and by the history check. The simulation caught it under the long hold, and
again once it had [tenants that grow](simulation.md#repeated-at-a3e1fb2).

## Also

Expired deltas were folded into an image, by another scan, even when the horizon was about to pass an image that was there already. That
now waits unless they are twice what is retained.

## The price

- An image now rests on memory, as cut chains already did. A scan would have checked its inputs. Kept pages have since
  got [a checksum, and a sample of them is compared with the layers](checking-the-page-cache.md).
- A snapshot costs one extra flush, so tenants with under 32 MB of deltas are still scanned.
- A tenant that is larger than the log's memory, or has more than one page in 32 missing, is scanned too, and can still be held back.
