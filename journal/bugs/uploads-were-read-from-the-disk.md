# Uploads were read back from the local disk, so a bad disk stopped durability

## How it showed

With a disk whose reads hung, 1 of 100 entries had become durable after a minute, although the bucket was well. With a disk whose reads
failed, the server gave up the attachment once a second, and each time the writer sent its log again.

## The cause

Once flushed layers took more than a thirty-second of the memory, an extent that had reached the disk gave up its memory, and was read back
for its upload. With the default budget a single flush was that large. The file was then the only copy, for readers too.

## The fix

A flushed layer stays in memory until it is uploaded, and both its upload and its readers take it from there. The read-back is gone, and with it
the only case in which a disk could make a server give up an attachment. The simulation used to allow that error, and now allows none.

We considered spilling only in an outage of the store. But whatever is spilled can become durable only if the disk gives it back.

## The test

`damage_to_the_disk_before_an_upload_stops_neither_reads_nor_durability_and_is_never_saved` (`tenant`) and
`a_layer_is_read_and_uploaded_from_memory_until_it_is_in_the_store` (`cache`). They replace two tests which demanded that such damage ends the
upload. Two more tests needed the spill to set their scene: `a_fetch_from_before…` now demands that no such fetch is made, and
`while_the_store_is_down_spared_flushes…` that the log's own budget bounds the memory. The planted bug that skipped the check of the read-back
gave way to one that reads an only copy from the disk.

## What it cost

**A server takes less log in an outage of the store.** The limit used to be `--max-undurable-mb`, 3,900 MB by default. Now it is also the memory
for log, which the layers fill in their compressed form: 90 MB with `--memory-mb 500`, 876 MB with 2,000 and 2,340 MB with 8,000. The cache
shrinks meanwhile. The largest writers are still held first. Each entry of the extent table grew by a pointer.

**`outage.toml` no longer passes.** It writes 77 MB/s through an outage of 20 s on a server of 2,000 MB, which leaves 1,900 MB undurable. Its
busiest tenants are now held, and their reads of log that has not been ingested fail. These are single runs of a debug build on a machine with
a load of about 90 on 32 cores, so their latencies mean nothing:

| Server | Most undurable log, MB | Longest lag of ingest, s | Reads that failed, of 3.5 million |
|---|--:|--:|--:|
| Before, 2,000 MB | 1,912 | 0.5 | 0 |
| After, 2,000 MB | 1,253 | 15.1 | **164,791** |
| After, 4,000 MB | 1,895 | 1.5 | 0 |

No answer was wrong, and no read failed from 20 s after the outage on. A larger budget for log would not mend it: by these figures that log takes
about 1,200 MB, and the busiest tenant's allowance needs several hundred more to be free, which is more than such a server has. Other workloads
with long outages, such as `bulk-outage.toml` and `memory-64000.toml`, have not been run since.

## Attempts to break it

An independent review found no way to lose log or to report it durable too early. It judged the replaced tests to be as strict as the old ones, and halved
what `a_spared_flush_leaves_no_file…` allows for bookkeeping.
The new planted bug fails two tests of `tenant`, but the simulation missed it in its first 2,000 seeds, because it only causes refusals that may be retried.
The simulated store now remembers each layer that was asked for before its upload, and no index may come to name one. That caught the bug within the first few hundred seeds.
The request alone is no fault, since a read that outlasts its attachment makes it too. So does an uploader whose parts were lost, so multipart uploads are exempt.
