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

RESULTS

## What it costs

- After a crash at the peak, the large tenants' newest deltas come from the store, as after a failover without a standby.
- So do reads of recent history, until they have paid for a download or have turned the tenant's next flush back to the disk.
- A base that a later one has replaced is not spilled. An image job or a late read that needs it goes to the store.
