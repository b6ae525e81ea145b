# A server that had started without its disk never used it

## How it showed

A server could not lock its directory at its start, and served from the store. The directory was mended, and every write to it still failed until a restart.

## The cause

The server put a file system that refuses everything in the place of its disk, for good. It neither held the lock nor knew what room the old files took.

## The fix

That stand-in now tries to take up the disk whenever the cache has something to write (`cache/io/late_files.rs`). An attempt takes the lock, removes every cached file,
and only then lets writes through. The cache began with no files, so its account of the disk is then right, and nothing is reconciled with the attached tenants.

- While another process holds the lock, the directory is not touched.
- There is one attempt at a time, and none gets past a listing of the start that still hangs. Writes wait for the first 2 s of an attempt.
- After a failure, the next attempt waits ten times as long as that one took, and at most a minute.
- With the lock, the server reads the old `note`, takes in its floors if it is of this bucket, and writes its own from then on.

## The test

`a_server_that_started_without_its_disk_uses_it_once_it_is_mended`, `a_mended_directory_is_left_to_its_holder…` and `a_server_that_could_not_list_its_directory…`
(`tidewell`, on real processes), and `an_attempt_that_hangs…` (`cache`). The simulation's servers start on failing and hung disks, and now take them up.

## What the fix cost

The files that an earlier run left are downloaded again. The floors of the old note count only from the moment of the lock, and a note of another bucket no longer stops a server that has been admitted.
Until it has its disk, the server is given tenants like one whose disk refuses writes.

## Attempts to break it

An independent review started a server on a frozen ext4 file system. It served after 66 s, and took the disk up once that was thawed. One gap was found, and is closed.
If such a disk hung again, the server kept its directory locked after `SIGTERM`, so that no other could be started there. The stand-in held the lock, and a hung thread held the stand-in.
It now holds only a weak reference (`a_server_that_stops_unlocks_a_directory_that_it_took_late…`, in `server`).
