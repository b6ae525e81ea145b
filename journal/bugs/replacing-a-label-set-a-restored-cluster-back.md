# Replacing a deleted label set a restored cluster back

## How it showed

An independent test of the operator's tools, by a model, found it. A cluster had adopted a backup
and written to it. When its label was deleted, `init --upgrade` refused and advised `init --adopt`,
after which the durable LSN was 10 and not 20.

## The cause

The backup's label and manifests stay in an adopted bucket, and they alone decided that it was a
backup.

## The fix

`has_been_served` decides it now, for the adoption, the upgrade and the scrub. In a bucket where a
server has written, both `init --upgrade` and `init --adopt` write only a label. A backup refuses
any destination that has name keys.

## The test

In the index's `tests/remote/backup/only_copy.rs`:
`a_restored_cluster_that_loses_its_label_keeps_what_it_has_written_since`.

## What it cost

A repeated adoption reads the head of each name that the interrupted one had finished.
