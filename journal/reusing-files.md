# Reusing the cache's files in place

## The problem

In `fio`, random reads fell from 72,000 a second beside overwrites to 54,000 beside writes that were
synced or went to new files. The cache created and synced a file for most extents. It removed the
files of replaced layers, and shortened unwanted spares by 256 KiB at a time, with a sync for each.

## What was built

- Files have eight lengths in each doubling. A write takes a spare of exactly its length, so no file
  grows or shrinks, and a name that a power cut brings back still says what room the file takes.
- Nothing is synced. Checksums are tied to the layer and the offset, so a torn file costs a download.
- The files of replaced layers become spares too. Spares may use all free room, for up to a minute.

## What it gained

**No gain in latency or cores was measured.** These are three runs of each, in turns, on 32 AMD EPYC
cores, built without LTO. The load was `soak.toml` cut to 36 s, 16 large and 1,000 small tenants,
100 MB of retention, 3.5 GB of memory, 5 GB of disk, 100,000 reads a second and 250 MB/s of log. The
device's counts include the set-up, the audit and the removal of the directory.

| Median (range) | Before | After |
|---|--:|--:|
| p99 of reads, ms | 0.63 (0.57 to 0.78) | 0.63 (0.63 to 0.66) |
| Cores | 5.8 (5.6 to 6.1) | 6.1 (6.0 to 6.1) |
| Flushes of the device | 6,173 (6,061 to 6,720) | 413 (391 to 417) |
| Discards | 9,846 (9,722 to 11,678) | 7,762 (7,402 to 7,927) |
| Discarded, MiB | 6,464 (6,455 to 6,577) | 6,731 (6,647 to 6,775) |
| Written, MiB | 9,449 (9,303 to 9,593) | 9,716 (9,667 to 9,726) |

The guess that reuse would end the discards was wrong. Beyond the directory's own 4,700 MiB, about
2,000 MiB were still discarded. A likely cause is that a full disk leaves spares only their 78 MB, for
some 70 lengths. The load was also too light to show a gain: it asked for 13,000 device reads a second.

## What was not tried

- A load that saturates the disk, and lasts until compaction runs steadily.
- Dropping the syncs by itself, fewer lengths, or a larger share for spares.
- A few preallocated files. They would end all discards, but a restart would need a stored table of
  their contents in place of the listing.
