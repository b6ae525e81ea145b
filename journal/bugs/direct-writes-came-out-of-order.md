# The parts of a direct write to PostgreSQL's mount came out of order

## How it showed

A review of the design, by a model, found it. After a direct write of 4 MiB from an unaligned buffer, `fsync`
failed in 22 of 30 tries.

## The cause

`fuser` asks for `FUSE_ASYNC_DIO`, with which the kernel sends a write's parts at once. The mount holds back half a
page until the next part completes it, and took any other order for a writer that had been killed.

## The fix

The mount does not ask for that capability.

## The test

`a_direct_write_that_the_kernel_splits_inside_pages_is_stored` (`tidewell`, `postgres`).

## What it cost

The parts of one direct read or write above 1 MiB take turns. That was not timed.
