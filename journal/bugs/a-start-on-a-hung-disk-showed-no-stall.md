# A server that started on a hung disk looked sound

An independent test of disks and standbys, by a model, found this.

## How it showed

It never showed `disk stalled`, so it kept its tenants.

## The cause

`LateFiles` refused each write after at most 2 s, and the watchdog declares a stall only after 4 s.

## The fix

Writes wait for as long as opening the disk takes, so the watchdog sees the hang and releases them. The
limit of 2 s now covers only the emptying of the directory, which is slow on sound disks too.

## The test

`an_attempt_that_hangs_is_a_stall_and_counts_once_it_ends`. It replaces a test that demanded the refusal
after 2 s, and still checks that later writes do not wait.

## The cost

The first write waits for 4 s in place of 2 s. A disk that takes the probe, and then hangs while it is
listed or emptied, still shows no stall.
