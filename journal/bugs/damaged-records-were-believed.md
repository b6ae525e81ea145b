# A lone controller believed a damaged database, or would not start on it

## How it showed

An independent tester of the core found it. One bit of a floor flipped in `placement.redb` after a clean stop, and a sound tenant was `corrupt` at its next attach. With other bits flipped, or the file cut short,
the controller panicked or exited at every start, until somebody erased its directory.

## The cause

`redb` verifies its checksums only when it repairs a file after a crash. Every error of the database ended the process, although the records can be rebuilt.

## The fix

The controller verifies the whole file at its start. One that is damaged, or on which `redb` panics, is renamed to `placement.redb.damaged`, and the controller goes on as after a loss of its records.
An error of the disk, and a file or a record of another version, are not taken for damage.

## The test

`a_damaged_database_is_set_aside_and_never_believed`, in `controller/tests/embedded.rs`, with 32 damaged files.

## What held under attack

An independent tester attacked the fix. Sound records were never set aside, over 104 restarts and 312 kills during the start. The controller started on all 1,645 damaged files.

## What it cost

A start reads the file once more. With a damaged file go the pins, the drains and the floors that only it had.

## What remains

A lone controller exits when its disk fails, though [no longer when it is full](../deploying.md). It may hand out no generation that it has not saved, so it could not fail anything over.
It could go on answering lookups, which was not built. Controllers on etcd have no disk of their own.

Waiting for the disk instead of exiting was considered, and rejected. The package's unit restarts the process, so it recovers once the disk does. A process that stayed would keep the
file system from being unmounted. A controller whose full disk has ended its term is like one that is down, until there is room.
