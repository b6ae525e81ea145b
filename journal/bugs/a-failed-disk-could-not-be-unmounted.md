# A failed file system could not be repaired under its server

An independent test of disks and standbys, by a model, found this.

## How it showed

A device failed for some seconds, and ext4 aborted its journal. The file system could then not be
unmounted for `e2fsck` until the server was stopped.

## The cause

The server kept its lock file and the cache's descriptors open for good.

## The fix

A change that fails with an I/O error or on a read-only file system gives up the lock and closes the
cached descriptors. Every change of the cache or the note goes through `Locker`, which takes the lock
again first, and so also locks a new disk after such a failure.

## The test

`no_file_stays_open_on_a_disk_that_needs_repair` and
`a_directory_that_needs_repair_is_unlocked_and_is_changed_only_once_it_is_locked_again`.

## The cost

Each read of such a disk opens its file, and an unmount that meets a read must be repeated. A second
server can take the directory while it is unlocked, and the first then serves without writing to it. A
server that tries no change does not notice the failure.

## What a second test found

An independent test of this fix, by a model, failed only the write of a layer's data. That error bypasses
`Locker::change`, so the lock stays open. `failed_write_keeps_the_disk_busy.py`, last in `0c3e2f98`, shows it.
Giving the lock up there would not help, since the file system still works, and the next removal takes it again. So the manual says to stop the server.
