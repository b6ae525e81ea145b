# Loading tails

## The problem

A tenant had no [tails](bases-and-tails.md) after an attach or after shedding, and only its next images brought them back. Until then each
miss read a block of every delta. Image jobs wait in the queue that an overload makes longest, so those reads could sustain the overload.
`restart.toml` had also gone from 3.8 to 6.3 s, with 90,000 reads of the disk a second.

## The design

Each miss pays for the files that it has read beyond the first. Once that covers a scan of the deltas above the images, at 32 KiB for a read,
the scan builds their tails. It has turns of its own, and stops at three quarters of the tails' limit, so that loads and shedding do not alternate.

The hard part is the page cache. With longer tails it may take older bases, but a read that still holds the earlier view lacks the records for those.

| Option | Verdict |
|---|---|
| Begin an empty cache. | It loses every cached page of a tenant whose misses are already too many. |
| Wait until no earlier view is held. | Slow reads and image jobs hold them for minutes. |
| Give each handle an epoch. A handle finds nothing once a later one has offered a base. | Chosen. A hit costs one more load. |

## Results

These are single runs of `restart.toml` on 24 cores of an AMD EPYC (Zen 5), beside other work. The first row is an earlier measurement.
Reads began between 1.7 and 2.1 s after the kill, so the second and third rows do not rank their changes.

| Change | Every tenant has answered after, s | Most reads of the device in a second |
|---|--:|--:|
| None | 6.3 | 90,000 |
| Tails are loaded. | 4.7 | 117,000 |
| Loads read at the readers' priority, queued reads take the loaded tails, and a bundle is loaded whole. | 5.5 | 94,000 |
| Tiny layers that are read whole keep their blocks. | 3.2 | 60,000 |

The third row cut the tables that were loaded singly from about 38,000 to 8,000. The goal is 3 s, and about 2 s now pass before the first read.

## Wrong guesses

- **That the missing tails had caused the regression.** Mostly it was a bug. Since layers begin with a time list, the blocks of a layer that
  was read whole were checked at the wrong offset. That was taken for damage, which is left for the next read to find, so each block was read again
  and no answer was wrong. The cache's own test used layers without times. The sign was that tables filled the memory and blocks did not.
- **That the loads were only slow for want of the disk.** A higher priority gained nothing that this run could show.
- **That a load could tell a new owner the lengths of its chains cheaply.** The open memtable has begun to count by then, and a tenant that nobody
  reads never loads. That known issue stays.

What loading gains after an overload has not been measured by itself.
