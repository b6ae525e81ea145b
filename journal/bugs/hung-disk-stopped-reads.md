# A disk that hung made its durable pages unreadable, and nobody noticed

## How it showed

With a block device that stopped answering, every read of a page on it was refused after 10 s, for as long as the hang lasted. The bucket and a second
server were healthy. The server stayed `well`, logged nothing and raised no alert.

## The cause

No call to the disk had a deadline, and a read went to the store only after an error.

## The fix

One watchdog (`cache/disk/watchdog.rs`) knows every call that is in flight. The disk has stalled when a read has waited for 2 s, or a change for 4 s,
in which no earlier call has ended. The age of a call was not used, since calls also grow old on a disk that is merely busy. The first version asked only
whether the oldest call of the same kind had ended, and took a write that was queued behind a hundred slow reads for a stall. Reads and changes are judged apart, so a frozen
file system or a slow sync sends no read to the store. The watchdog counts its own ticks, so a pause of the process is not blamed on the disk.

While reads have stalled they fail with an error that condemns no file, and go to the store. So do those that already wait.

The heartbeat's status has two new fields, `disk_stalled` and `disk_reads_stalled`, and there are a gauge, a warning and an alert. After 4.5 s of such heartbeats the controller fails the server over, if it has a sound
server for each one that has stalled. If only changes have stalled it waits for 30 s: at first it did not, and a file system that was frozen for 9 s cost its server
every tenant, and their writers a resend. It is not a new kind of `health`: earlier clients could not parse that, and such a server must still be able to take over from a dead one.

## The test

`reads_go_round_a_disk_that_hangs_and_come_back_to_its_files` and `a_disk_that_is_merely_busy_has_not_stalled_and_sends_no_read_to_the_store` in `cache/tests/cache/stall.rs`;
`a_server_whose_disk_stays_stalled_loses_its_tenants_and_is_given_no_others` and the three tests after it in the controller. The simulation's disks can now hang, and
one seed in 200 demands reads, ingest, durability and compaction while one does.
That showed that a flush spent the whole second which the simulation allows it on waiting for the disk, to cut chains. It now waits for 750 ms.

## What the fix cost

Each call to the disk takes one more lock, twice. That was not measured. While reads have stalled, each miss of a file that is on the disk is a ranged request, with no merged download.
A freeze of the file system for more than about 35 s now causes a failover if the server writes meanwhile. Earlier controllers ignore the new fields, and earlier servers lack them.

## What remains

After `SIGTERM`, a server with a thread inside a call to a hung disk does not exit until the disk answers. No fix is possible in the process, since the kernel does not end such a thread.
The server has saved its log, closed its ports and unlocked its directory by then. `no_exit_on_a_hung_disk.py`, last in `0c3e2f98`, shows it. The manual states it as a limit.

## Attempts to break it

An independent review found that [a log on the hung disk stopped the watchdog and the heartbeats](a-hung-log-stopped-heartbeats.md). With every server's disk hung for a minute nothing was failed over, and reads, flushes and a drain worked.
A device that answered only every 1.6 s was not taken for stalled, as intended, so its server kept its tenants and refused a sixth of the reads as `overloaded`.
