# A server that started on a hung disk kept its directory after it stopped

An independent test of disks and standbys, by a model, found this.

## How it showed

The directory was still locked 30 s after `SIGTERM`, so no successor could start.

## The cause

The thread that took the lock kept it while it probed the file system, and the probe hung.

## The fix

The lock is handed to the server as soon as it is taken. Threads that call the disk refer to it only
weakly.

## The test

`a_server_that_stops_unlocks_a_directory_whose_first_write_still_hangs`.

## The cost

None is known.
