# A paused backup overwrote a later run's object

## How it showed

A reading of the code, by a model, found it. If the live bucket went back while a run was paused, and a
second run finished meanwhile, the first run's PUT replaced an object of the second. In the other order,
the second run replaced an object of the first, which then succeeded.

## The cause

A run's writes were not conditional, and it protected only the objects of the manifest that it had read
at its start.

## The fix

Each PUT and each completion of an upload names what the run has listed under the key: nothing, or an
ETag. After a refusal the run checks whether the key holds the right bytes anyway. Before it replaces an
object that no finished copy needs, it takes the next manifest's number, so that no run that is under
way can finish.

## The test

In the index's `tests/remote/backup/only_copy/runs.rs`:
`a_paused_backup_leaves_the_objects_of_a_run_that_followed_a_rollback`. The two tests after it cover
layers and the other order.

## What it cost

The destination must accept conditions on `CompleteMultipartUpload`, which was tried only on the
emulator. A run that replaces an object writes a second manifest. If a store reports no checksums, a
layer that a killed run has left is downloaded from it, and no longer copied again.
