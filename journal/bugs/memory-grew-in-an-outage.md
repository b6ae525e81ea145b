# Memory grew without bound in an outage of the store

## How it showed

4,000 tenants wrote a few bytes each while the store was down. A server of 500 MB took 658 MB after 270 s, of which it counted 4 MB as log.

## The cause

The timer froze every tenant's memtable in every period, however many of its flushes were unfinished. Each of those kept about 24 KB that no budget
counted, mostly because its task had room for the largest of its steps. The mark of each append was not counted either, nor the upload of each
layer, and a tenant can ask for a layer for every page.

## The fix

- A flush that is due by age waits until the tenant's earlier flushes are committed, and then goes at once. It could not be committed before them anyway.
- A flush's steps are boxed, so one that waits for the store keeps about 6 KB. At most 64 of its layers are being uploaded at once.
- Memtables, flushes, layers and marks are charged that *bookkeeping*, as memory for log and to their own tenant. So back-pressure bounds them, and
  holds the tenant that has most.
- While the memory for log is full, a flush that is asked for waits for the tenant's unfinished one.

Nothing refuses a tenant's first flush, so the count can pass the log's budget by 6 KiB for each tenant. The cache gives way to that.

## The test

In `tenant/tests/tenant/footprint.rs`, which compares the charges with what the allocator counts: `modest_tenants_write_through_an_hours_outage…`,
`flushes_that_are_asked_for_in_an_outage…`, `tiny_appends_in_an_outage…` and `tiny_layers_in_an_outage…`.

## Ten minutes without the store

4,000 tenants each appended every 5 s to a server of 500 MB, while the store was down for 600 s. The peak is the kernel's high-water mark, and
includes the recovery. Afterwards each tenant's durable position and last change were checked. Each row is one run of a debug build.

| Appends | Taken | Refused as `overloaded` | Peak, MB | All durable after, s |
|---|--:|--:|--:|--:|
| 20 bytes | 480,000 | 0 | 192 | 9.8 |
| 200 bytes, beside four tenants that append 1 MB | 82,722 | 397,758 | 207 | 9.8 |

In the second run the four bulk writers were held within the first minute, and everybody before the end of the second, when the 90 MB for log were full.
The case that first showed the bug, run for 600 s, peaked at 131 MB.

## What it cost

A flush by age no longer overlaps with an earlier upload of its tenant. After an outage a tenant needs two commits in a row to catch up, and gets
two layers where it used to get one for each period. A tenant that makes very many tiny appends or flushes in an outage is now held.

## Attempts to break it

An independent review repeated the first of the ten-minute runs together with the admission of appends. All 480,000 appends were taken, the peak was 214 MB, and all
log was durable 18 s after the outage. In the second run nothing is kept twice: the tenants offer 108 MB of log, which is more than the budget.

Both runs were repeated after indexes had been given a limit and large appends were written through. No flush was asked for, and every tenant's last change was exact.

| Appends | Build | Taken | Refused as `overloaded` | Peak, MB | All durable after, s |
|---|---|--:|--:|--:|--:|
| Of one byte | debug | 480,000 | 0 | 179 | 24 |
| | release | 480,000 | 0 | 177 | 11 |
| Of 200 bytes, beside four tenants that append 1 MB | debug | 75,692 | 404,788 | 217 | 25 |
| | release | 74,950 | 405,530 | 214 | 10 |

An independent tester of the overdraft repeated the ten-minute outage at 43d729a, with 4,000 tenants that appended every 5 s to a server of 500 MB. Each row is one run on a busy machine.

| Appends | Taken | Refused | Peak, MB | All durable after, s |
|---|--:|--:|--:|--:|
| Of 20 bytes | 480,000 | 0 | 225 | 19.1 |
| Of 200 bytes, beside four tenants that append 1 MB | 37,363 | 442,637 | 267 | 17.5 |
| Of 20 bytes, beside four tenants that append 37 to 62 MB | 258,394 | 221,606 | 439 | 18.4 |

That build still [granted a second loan in an outage](a-second-loan-held-modest-tenants.md), which got tiny appends refused beside large ones. The ten-minute runs have not been repeated since that was fixed.
