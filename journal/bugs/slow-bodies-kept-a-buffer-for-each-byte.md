# Each byte of a slow body kept a buffer

## How it showed

200 bodies of 806 bytes each, sent one byte at a time, took a server with a budget of 500 MB to 750 MB. A token to read
did the same to the controller, which reached 1,500 MB.

## The cause

Each part of a body was kept as a slice of the buffer that it was received in, and the HTTP library takes a new buffer
for each read while the last one is in use. Only the lengths of the parts were charged.

## The fix

Each part is copied into the body's own pieces of up to 1 MiB as it arrives.

## The test

`a_body_that_arrives_in_tiny_parts_keeps_none_of_their_buffers`, in `protocol/src/serving.rs`.

## What it cost

One more copy of a JSON body.

## Attempts to break it

An independent review read the fix and ran the original case again, and the fix held.
