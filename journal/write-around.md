# Layers are written around a disk that readers need

## The problem

With [the page table](page-table.md), the soak still collapsed after 45 to 70 s, and held only with the cache's directory in memory.
The server wrote 380 MB/s to the disk beside 35,000 to 50,000 reads a second. `fio` showed what a virtual disk with one queue makes
of that. These are single runs on AMD EPYC, with Poisson reads of 4.6 KB, and with under 0.01 cores withheld by the host.

| Reads a second; MB/s written | p50; p90; p99, µs |
|---|--:|
| 30,000; 0 | 146; 250; 415 |
| 30,000; 200 | 142; 259; 423 |
| The same into new files, and as many are removed | 140; 317; **2,088** |
| 45,000; 400, in the first 20 s | 180; 340; 560 |
| The same from 30 to 60 s | **3,000; 8,100; 12,900** |
| As many as it serves; 0 | 78,000 a second |

So two things hurt. Sustained writes bring episodes in which the device is at its limit, probably while the host writes its own cache
back. And a removal makes the file system discard blocks. In the soak, the p99 rose from 1 ms to 7 at the moment when the first
[spare files](reusing-files.md) expired, and discards went from 16 to 160 a second. The size of pieces, appending and the kernel's scheduler hardly mattered.

Nearly all those writes were never read. A read at the tip takes its records from memory, and needs a file only for an evicted base.
The busiest third of the large tenants have three quarters of the WAL, and all their pages in memory.

## The options

Only the last was built. The others' figures are estimates for the soak, except where they name a page.

| Design | MB/s written | Why not |
|---|--:|---|
| A flush writes only each page's last base | 210 | Most of those bases are replaced before they are evicted too. |
| Skip the layers of tenants whose pages are all in memory | 120 | [It was built before](files-nobody-reads.md). Once memory is short, as in an outage of the store, those pages are on no local medium. |
| Spill every evicted base, and never write a layer | 50 | A tenant that is far larger than memory would write 4 KB for each miss, and a restart would always be cold. |
| One preallocated file with an allocator | 380 | It ends discards and nothing else, and a restart would need a stored table of contents. |
| **Write around the disk while it is in demand, and spill the bases that no local layer has** | **80** | |

## The design

- **In demand** means that at least one reader is waiting for the disk, on average. By Little's law that is the rate of misses times
  their latency, so it needs no figure for the device. A calm server writes everything as before, and restarts warm.
- **A flush** is written around if it has over 1 MiB, its tenant has all its tails, and reads of history have cost less than the write would.
  A tenant whose images exceed the target for tails is left out, since it may have to shed its tails before its WAL has paid for images.
- **Images** are written around only if seven eighths of the tenant are in memory. The next job needs a random read for each other page,
  which takes the device six times as long as scanning it.
- **A spilled base** lies in a segment of 1 MiB, which is an ordinary extent. So there is no second budget, eviction policy or watchdog, and
  segments are all of one length and are written over. Each tenant has its own, so they leave the disk with it.
- **A span keeps the place** in the eight bytes that its entry had left. A base that returns to memory keeps it too, and is not written twice.
- **Spare files stay** while the disk is in demand. They had expired because they may hold a deleted tenant's pages, so they now
  remember their tenant, and expire when that leaves.

## What it gained

These are single runs of the soak, cut to 100 or 120 s, on AMD EPYC. No answer was wrong. The later rows have other changes too.

| | Withheld cores | MB/s written | Discards a second | Misses a second at the end | Failed reads | p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| Before | 0.11 | 382 | 102 | Collapsed at 70 s | 430,000 | Failed |
| Write-around alone | 0.23 | 78 | 7 | 52,000 | 0 | 1.46 |
| The same | 0.44 | 88 | 28 | Collapsed at 60 s | 6.5 million | Failed |
| With spares kept, and [one debt](one-debt.md) | 0.11 | 73 | 8 | 56,000 | 0 | 1.81 |

So the writes fell by four fifths, but the misses kept rising, where they had stayed at 30,000 to 35,000 with the cache's directory in memory.
The effect of keeping the spares was not measured by itself. [The manual](../docs/performance.md) has the whole soak with the fix below.

## Two wrong guesses

**That image jobs were slow because the disk's queue gave them too little.** They did get a larger share, and compacted no more: 11.5 GB in 120 s, against
27 GB with no disk. So tails grew to 2.8 GB, and took the bases' memory. A trace showed that a job spent 8 to 19 s on a layer that it could write in 0.5 s.
It put spilled bases back into the table up to 256 pages ahead, the clock evicted those cold pages again, and the job then read each from the store in turn.
Every such wait gave the clock time to evict more. A job now holds the bytes, and restores a base just before it walks the page.

**That a replaced base need not be spilled.** Images are made at a flushed LSN, so a job needs the base that an unflushed one has replaced. The clock took
those [first](fewer-misses.md), and a job waited up to 3 s a layer for the store. They now count as current, as do the bases at a running job's LSN.

## What it costs

- After a crash at the peak, the large tenants' newest deltas come from the store, as after a failover without a standby.
- So do reads of recent history, until they have paid for a download or have turned the tenant's next flush back to the disk.
- A base that a flushed one has replaced is not spilled. A late read that needs it goes to the store.
- The simulation's flushes are mostly too small to be written around, so this rests on the engine's tests and on real runs.
