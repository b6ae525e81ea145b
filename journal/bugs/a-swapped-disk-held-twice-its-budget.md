# A disk that was swapped out and back held twice its budget

## Who found it

An independent test of [an earlier fix](a-remounted-disk-held-twice-its-budget.md), by a model.

## How it showed

Another disk was mounted in the place of the cache's under a running server. When the first came
back, it went on to hold 190 MB of a budget of 100.

## The cause

Removals found nothing on the other disk, and counted as done. So the files of the first left the
accounts, and their room was used again.

## The fix

The cache notes the device and the time of birth of its directory. Before each write, and after a
removal that finds nothing, it compares them, and empties a directory that is another one. So every
file on the disk is in the accounts before any is added. Accounts without a file heal as they do
after an erased directory. Listing the disk anew would save its files, but would have to be
reconciled with writes under way and with every tenant's index.

## The test

`files_that_were_deleted_while_another_disk_stood_in_go_before_their_room_is_used_again`
(`tidewell`, `scale`). It replaces a test that expected the files to be counted or gone at the
moment of the swap. Links stand in for mounts, and real mounts were not tried.

## What it cost

One `stat` for each write. A disk that comes back after another was used starts cold. Its old files
stay until the server's next write to it, but are then no more than the budget.
