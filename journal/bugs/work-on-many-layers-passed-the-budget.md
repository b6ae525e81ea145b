# A list of layers, a sweep and tiny files each took memory for every layer

## How it showed

One `GET /v1/tenants/T/layers`, for which a token to read is enough, took a server of 500 MB from 488 to 908 MB. The tenant had 900,000 layers.
The other two were found by reading, and then shown by their tests.

## The cause

- The list was made whole, at about 470 bytes for each layer, and was charged only afterwards, for at most 64 MiB. With `newest`, a report of every layer was still made.
- A sweep kept the key of every object of its tenant.
- The disk cache keeps about 250 bytes for each file, and only `--disk-mb` bounded their number. The default disk holds millions of tiny layers.

## The fix

- A list of over 4,096 layers is made in pieces of 64, as the client takes them. Only the layers that are asked for get a report.
- A sweep keeps a hash of each name in the index, and drops those objects from each page of its listing.
- The disk cache has at most one file for each 2,000 bytes of `--memory-mb`, which is an eighth of the memory. Beyond that it evicts as if the disk were full.

## The test

`a_long_list_of_layers_is_made_only…` (`tidewell/tests/access/memory.rs`), `a_sweep_does_not_keep_a_listing…` and `tiny_layers_take_no_more_files…` (`tenant`).
The same list of 900,000 layers now adds 1 MB.

## What it cost

A long list has no `content-length`. It keeps its layers from being deleted while it is sent, so it is cut off after 60 s and 1 ms for each layer.
A server of 500 MB keeps at most 250,000 files. It still lists all that an earlier version left, once, before it evicts the excess.

## Attempts to break it

An independent review asked for 3,000 lists of 1.2 million layers and took none, beside large appends and a flood. The server of 500 MB peaked at 447 MB.
But a list that was being taken [outlived its attachment](ended-indexes-stayed-in-memory.md).
