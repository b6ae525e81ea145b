# The chains of very hot pages went uncut, and their readers passed the memory budget

## How it showed

`hot-restart.toml` puts 12 MB/s of log and 45,000 reads a second on a few pages. `b87f49a` passes it
on 1.6 cores. `1d36d9b` failed 1.3 to 2.3 million of its 2.7 million reads, beginning before the
workload's crash, and took up to 2.8 GB of a budget of 2.

The server's metrics, read every 3 s, showed that `inline_images_total` did not move at all in the
first 30 s, and that `other_memory_bytes` rose by 130 MB a second.

## Two causes

**The cuts were postponed.** A cut may not use a cached page, so a page's first cut in each memtable
reads a file. Such cuts wait for the first minute of a busy disk. The first reads of the workload
made the disk look busy. After 512 uncut records a read cannot use the cached page, so every reader
of a hot page went to the disk, which kept it busy. Each of these three rules had been added for a
different bug, and only together do they make a loop. Reads applied 5,000 to 33,000 records each.

**Reads of cached pages were never admitted.** A read whose page is cached begins even when the
budget for waiting reads is full, since it is expected to finish at once. If it then had to wait, it
reserved its memory without asking whether there was room. A heap profile showed 406 MB of answer
buffers, or about 40,000 reads, under a budget that has room for 10,000.

My first guess for the memory was the list of records that a read gathers for the cache, but that is
bounded. Sampling page faults misled too: they fall on whichever short-lived buffer touches a page
first, and not on the allocation that later keeps it.

## The fix

- A page with 128 or more versions in one memtable is *hot*, and its cuts are never postponed. One
  read of its base lets all its later cuts in that memtable be made from memory.
- A read that turns out to need a wait is admitted then, or refused as `overloaded`.

Deleting the postponement altogether would be simpler. It was not tried, because
[it prevents another loop](repeated-cuts-kept-the-disk-busy.md) for as long as cuts read files.

## What it gained

Three runs on 32 AMD EPYC cores, at the tag `speed-baseline`. Before the crash, the p99 was 0.24 to
0.26 ms, and the whole run took 1,141 to 1,235 MB. **The workload still failed after the crash:** 44,000
to 62,000 reads failed, and the last phase had a p99 of 26 to 108 ms. I infer that the log which is
sent again outruns the one job that makes deferred cuts. The two changes were not timed apart.

## The tests

`hot_pages.rs` in the engine's tests found 5,002 records for one read before the fix, and allows 128.
`reads_of_a_cached_page_that_have_to_wait_keep_to_their_budget`, in the server, admitted all of
10,000 reads before. Three tests of postponed cuts wrote 1,000 records to one page, which is now hot.
They write 120, and allow a read 20 records where they allowed 300.

## Log that outruns its cuts

A cut that needs a file is left to a job, and so was every later cut of that page until the job had caught up. Nothing bounded that.
Now an append waits, for up to 250 ms, if a page is due for a second cut before its first is made. After a wait in vain the tenant's appends
do not wait for 2.25 s, so an outage costs a tenth of the time. `hot-restart.toml` had begun to pass just before this change, with the new
memtable and the disk's queue, so the workload does not show its gain. `log_does_not_outrun_the_cuts…` is its test.
