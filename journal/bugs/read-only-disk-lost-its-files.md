# A read-only disk lost the use of one good file for each write

## How it showed

It was found by reading, and then shown by the test. On a full cache that had turned read-only, reads of sound files went to the store.

## The cause

Each write evicted a file to make room. The file could not be removed, but stayed out of use while its removal was tried again.

## The fix

An eviction for room that fails with `EROFS` is taken back, and counts as a failed write.

## The test

`a_full_disk_that_has_turned_read_only_goes_on_serving_its_files`.

## What the fix cost

Nothing.
