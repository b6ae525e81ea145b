# Packed answers that were not taken kept their whole buffers

## How it showed

One token to read, on 13 connections, took a server with a budget of 500 MB to 1,269 MB. The client asked for packed
pages that had never been written, and did not take the answers. `tidewell_waiting_bytes` showed 3 MB.

## The cause

An answer of 15 empty pages is 156 bytes, in a buffer of 123 KB. The outbox counted only the bytes to send, so it was
full only at 840 such answers. An outbox that was not quite full was charged to no budget, and had no time limit.

## The fix

The outbox also counts the memory that its answers keep, and is full at 512 KiB of that. Whatever a connection keeps
after a turn is charged to its caller, whether or not the outbox is full. A socket that takes nothing for 10 s ends its
connection in either case.

We could have copied short answers out of their buffers. That would still have left 512 KiB uncharged on each
connection, or added a copy to ordinary packed reads.

## The test

`packed_answers_that_are_not_taken_keep_the_server_within_its_budget`, in `tidewell/tests/access/memory.rs`, which reads
the kernel's high-water mark.

## What it cost

A connection sends after about five sparse answers of 15 pages, where it could batch more before. That was not measured.

## Attempts to break it

An independent review read the fix and ran the original case again, and the fix held.
