# A paused backup set a renewed destination back

## How it showed

An independent test of backups, by a model, found it. A second run was paused. The operator deleted that
backup, and completed a new one in its prefix. The paused run then succeeded, and its manifest hid the
new one.

## The cause

A run checked only that some backup's label was there, and that its manifest's number was free.

## The fix

A backup's label has a random series. A run compares it whenever it checks the label, and records it in
its manifest. Since a pause can follow any check, readers also pass over the manifests of other series.
A lost label is written again with the series of the newest manifest.

## The test

In the index's `tests/remote/backup/only_copy/runs.rs`:
`a_run_that_is_paused_at_any_point_does_not_set_a_renewed_destination_back`.

## What it cost

One GET for each reading of a manifest, and one optional line in the label and in the manifest.
