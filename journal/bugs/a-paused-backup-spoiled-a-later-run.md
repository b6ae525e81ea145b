# A paused backup spoiled a later run

## Who found it

It was known from reading, and an independent test of the operator's tools, by a model, reproduced it.

## How it showed

A bucket was set back and got another history under the same keys. A run was held just before it replaced a
layer that an interrupted run had left. The first history was put back, and a later run accepted that layer
and succeeded. Then the held PUT landed.

## The cause

The PUT's condition was the leftover's ETag, and a run that accepts an object does not change that. The fence
in the manifests stopped only runs that had already begun.

## The fix

A run replaces only what no run can accept: an object that differs from what the manifest's copies need, or an
index or a chunk that fails its own checksum. For any other leftover the tenant fails, and the message names
the key. The fence is deleted. Having every run claim each leftover would have kept the automatic replacement,
at one PUT for each layer that branches share, and would still have needed the fence.

## The test

`no_run_replaces_an_object_that_another_run_may_yet_accept`, in the index's
`tests/remote/backup/only_copy/runs.rs`. It replaces a test which demanded the replacement.

## What it cost

After an interrupted run and a rollback of the bucket, the operator must delete the leftovers or start a new
destination.
