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
