# An unwritten branch kept the whole server's compaction late

## Who found it

A review of [the new meaning of late](cuts-kept-a-small-server-behind.md), by a model.

## How it showed

A branch inherited 24 deltas, and was only read. From then on every job of every tenant ran as late
compaction, to which readers give way. A branch whose deltas overdrew the disk had the same effect.

## The cause

A branch gets no images for its readers or for the host until it has log of its own. Both tests of
lateness asked whether images were wanted, and not whether any were coming.

## The fix

A tenant's readers make compaction late only while a job is planned for that tenant. That also covers
a tenant whose images are prevented by damage. The host asks an unwritten branch for no images, and
does not count on the room that they would free.

## The test

`reads_of_a_branch_that_gets_no_images_do_not_make_compaction_late` and
`nor_does_the_disk_that_such_a_branch_needs` (`tidewell-engine`, `tenant`).

## What it cost

Each review plans once for each deep tenant whose reads have paid for images, until it finds one that is late.
