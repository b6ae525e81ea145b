# A disk that was unmounted and mounted again held twice its budget

## How it showed

A full cache of `--disk-mb 100` was unmounted under its server, which went on writing and compacting. With the same disk mounted again, the files came to 197 MB while the server counted 98. Reads stayed exact.

There were also two ways left to the directory beneath the mount. If `--dir` was a link to a mount point, the cache could go on there. A server that had locked its directory but could not list it
emptied `layers/` there, although those files might be another server's.

An independent tester found all three while attacking [an earlier fix](cache-went-beneath-an-unmounted-disk.md).

## The cause

That fix checked the mount only before a file was created. A removal found no file beneath the mount, which counts as success, so the file left the accounts and stayed on the disk.
And the devices beneath the mount were taken from the path as it was written, without the ancestors of a link's target.

## The fix

Every call that lists or changes the directory now fails while the disk is unmounted. A file that cannot be removed keeps its room and is tried again every 30 s, as on any failing disk.
The temporary file of a write that the unmount cut short is removed before a later write. The ancestors of links' targets count as beneath.

## The tests

`files_that_were_deleted_while_their_disk…` and `a_server_that_could_not_list_its_disk_removes…` in `tidewell/tests/scale/bad_disk.rs`, `a_link_to_a_mount_point…` in `cache/src/io/mount.rs`,
and `a_write_that_an_unmount_cuts_short…` in `cache/src/disk/directory.rs`.

## What the fix cost

One `stat` for each change of the directory, if that is on a mount of its own. Once a disk is mounted, the room of the files that were removed meanwhile comes free only within 30 s.

## Attempts to break it

Another independent test, by a model, unmounted a disk 233 times under load. All 132,840 reads were exact, and the budget held. It found that [a spare file could stay](a-spare-outlasted-an-unmount.md), and that [a disk which was swapped out and back](a-swapped-disk-held-twice-its-budget.md) kept its files. Both are fixed.
