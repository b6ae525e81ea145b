# A server did not start on a disk that was full or read-only

## How it showed

It exited at every start on a full disk if its cache's directories were missing, on a read-only disk, and if a directory under `layers/` was a plain file. On a hung disk it would wait for ever.

## The cause

Every error in making, locking or listing the directories was fatal, although the disk is only a cache.

## The fix

A directory that cannot be made is empty, and a later write tries again. On a read-only disk the lock is taken through a descriptor for reading, so the files still serve.
If the directory cannot be locked or listed, or either takes over 60 s, the server warns and runs with no files at all (`server/cache_directory.rs`).
A directory that is in use, is forbidden or is no directory is a mistake in the settings, and is still refused.

## The test

`a_server_starts_and_serves_although_its_directories_cannot_be_made_or_locked`, and the simulation, which no longer excuses a server that exits on a failing disk. `a_cache_opens_and_serves_on_a_disk_that_has_no_space…` injects `ENOSPC` into the cache's
file system. Real full, read-only and hung disks need root, and were tried by hand. The script that stood for this bug among the known issues could not pass: its last read named no position, which is `invalid`. With a position it got its page.

## What the fix cost

A disk that is too slow to be listed in 60 s loses its cached files.

## Attempts to break it

An independent review repeated the start on a full disk, which served. It found one gap, which is closed: [a server that had started without its disk did not go back to it](a-mended-disk-stayed-unused.md).
