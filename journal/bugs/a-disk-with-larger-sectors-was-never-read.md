# A new disk with larger sectors was never read

An independent test of disks and standbys, by a model, found this.

## How it showed

A disk with sectors of 512 bytes was replaced by one with 4,096 under a running server. Every file on the
new disk was dropped as damaged.

## The cause

The alignment of direct I/O was measured only at the start, so the kernel refused the reads.

## The fix

The alignment is measured on every file that is created, and only grows. New slots in bundles follow it.

## The test

`a_disk_with_larger_sectors_is_noticed_with_its_first_file`.

## The cost

There is one more `statx` for each new file.
