# Two controllers ran on one directory after both had found its database damaged

## How it showed

An independent tester found it while attacking [the fix for damaged records](damaged-records-were-believed.md), which caused it. Two controllers were started together on a file that was cut short, and both ran in 19 of 162 tries.

## The cause

The only lock was that of the file, and it was given up before the file was renamed. The second controller, which had seen the same damage, renamed the first one's new database.

## The fix

A controller locks the directory while it opens the database. On a file system that cannot lock a directory it goes on with the file's lock alone.

## The test

`only_one_of_two_controllers_that_start_together_sets_a_database_aside`, in `controller/tests/embedded.rs`.

## What it cost

Nothing.
