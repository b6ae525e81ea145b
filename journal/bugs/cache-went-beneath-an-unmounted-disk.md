# The cache went on beneath a disk that had been unmounted

## How it showed

A failed disk was unmounted under a running server, which takes `umount --lazy` if the server holds its lock. The server made its directories anew on the file system beneath, and could put `--disk-mb` there, which may fill a root file system.
If it had locked its directory on the disk, it held no lock on the new one, so a second server could use that too.

Nothing stale was served. A local file's name has its layer's identity, and every read checks its bytes against that.

## The cause

The server makes a directory again that somebody has erased, and [takes up a disk that has been mended](a-mended-disk-stayed-unused.md). Both go by the path alone.

## The fix

At its start a server notes the devices on the way to its directory (`cache/io/mount.rs`). While the path leads to one of those, and not to the directory's own, it neither creates a cached file
nor takes up the directory. Writes fail as on a broken disk, and go on once any other disk is mounted there.

## The test

`a_server_keeps_out_of_the_directory_beneath…` in `tidewell/tests/scale/bad_disk.rs`, for a server that had its disk and for one that had started without it.

## Attempts to break it

An independent tester attacked the fix with real mounts. A replacement disk was taken up in 4 of 4 cases. The tester also found that [removals, listings and links](a-remounted-disk-held-twice-its-budget.md) were not covered, which is fixed.

## What the fix cost

One `stat` for each file that is created, if the directory is on a mount of its own. To use the file system beneath on purpose takes a restart.

## What it does not cover

A server that starts while the disk is unmounted, or answers no `stat`, cannot know of the mount. A disk that is mounted anew is not locked by a server that had locked the old one.
The note is still written by its path, so a disk that comes back has older floors until the next commit. That weakens the check for a restore no more than a lost disk does.
