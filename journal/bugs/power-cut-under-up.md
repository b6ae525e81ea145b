# A power cut under `tidewell up` lost durable commits

## How it showed

With `--dir` on ext4, a cut just after three SQLite commits under `FULL` lost them, and the durable position fell without
any error. A cut 7 s later was worse. Compaction had replaced old layers, and the deletions and the new index had reached
the disk while the new layers had not. The emulator would not start, and all of the database's history was gone.

## The cause

`up` keeps its bucket in the emulator, which renamed files into place and never synced anything.

## The fix

The emulator has a flag `--sync`, and `up` sets it. A file is synced before its rename. Its directory is synced under the
key's lock, before the reply and before anybody can read the object, because a server that reads its own index back takes
its commit for durable. If that sync fails, nothing in the directory is served until a later one succeeds. Every directory
is synced at the start, since the last process may have died between a rename and its sync. Parts of multipart uploads are
treated alike, and a batch of deletions is synced before it is confirmed.

## The test

`confirmed_writes_and_deletions_survive_a_power_cut` and `nothing_is_read_that_a_power_cut_could_undo` (`emulator`) run the
file store on a disk that keeps only what was synced, so they need no root. `its_store_confirms_only_what_is_on_the_disk`
(`cli`) checks that `up` sets the flag. The original case, on a loop device, now keeps every row after both cuts.

## What it cost

Under `up`, each PUT waits for two syncs, so a commit waits for four, or six with its [floor marker](rollback-unnoticed-without-floors.md). A start syncs 512 directories. Tests and benchmarks
run the emulator without the flag, as before. No format changed.

## Attempts to break it

An independent review read the order of the syncs and repeated both cuts on a loop device. Every row was there, and the bucket was sound.
