# A modest tenant's upload waited behind all bulk writers'

## How it showed

Sixteen tenants each wrote 50 MB to a link of 20 MB/s. Another tenant's 26 bytes took 33 s to become durable, with `--max-undurable-seconds 8`.

## The cause

The pool of memory for uploads, the connections and the link's pacing all served uploads in the order of their arrival.

## The fix

The pool is gone. Uploads wait in one queue that is fair by bytes (`remote/src/store/upload_queue.rs`): they go in the order in which they would end if
all tenants shared the link equally. A small layer then waits for about two parts of others. A bulk writer's own log can still be late on a
link that does not keep up with it.

## The test

`a_modest_upload_passes_the_backlog_of_bulk_writers_on_a_slow_link` (`remote`). `small_uploads_that_fill_the_link_do_not_starve_a_large_one` guards
against the opposite fault.

## What it cost

Each request of an upload takes one more lock three times.
