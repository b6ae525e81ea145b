# PostgreSQL's temporary files used up the command's descriptors

## How it showed

Three models found it independently. A hash join that spilled into 4,096 batches failed with "Too many open
files", under a limit at which it succeeds on a disk.

## The cause

Each temporary file was an unnamed file that stayed open. PostgreSQL assumes that a closed file costs nothing.

## The fix

There are at most 64 unnamed files, which further temporary files share in extents of 1 MiB.

Named files that are reopened on demand were the obvious way, but a kill would leave them behind, and a cleaner
of `TMPDIR` could remove them. With one backing file for all, every deletion would punch holes, before which
some file systems write the data to the disk. A file that has its backing to itself is simply closed.

## The tests

`temporary_files_take_a_bounded_number_of_descriptors` (`tidewell`, `postgres`) and
`files_that_share_a_backing_agree_with_a_model` (`tidewell-postgres`).

## What it cost

Sorts of 20,000 and a million rows that spill took 0.19 and 5.2 s before, and 0.22 and 5.2 s after, in debug
builds on a very busy machine. If `TMPDIR` cannot punch holes, space comes back only with a whole backing file.
