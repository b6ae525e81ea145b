# A blocked write could outlive its mount

## How it showed

A review of the design, by a model, found it by reading. A write that waited for room could land during the next
mount's recovery.

## The cause

Whether the mount still existed was checked once, when the request arrived, and outside the lock.

## The fix

A mount has its own handle to the file system, which checks that under the lock, at every attempt of every operation.

## The test

`a_write_that_was_blocked_changes_nothing_once_its_mount_has_ended` (`tidewell-postgres`).

## What it cost

Nothing.
