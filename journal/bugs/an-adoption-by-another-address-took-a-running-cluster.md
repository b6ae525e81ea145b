# An adoption through another address took a running cluster's bucket

## How it showed

An independent test of backups, by a model, found it. `init --adopt` reached the live bucket as
`localhost`, where the label had `127.0.0.1`. It needed no lock, and two clusters then ran on one
bucket.

## The cause

An endpoint that the label does not list was taken as proof of another store.

## The fix

The adoption demands the controllers' lock whenever the bucket's URL is the label's. It still cannot
tell whether `--dir` or `--etcd` is that cluster's, since the operator may have lost both.

## The test

In the index's `tests/remote/backup/only_copy/provenance.rs`:
`a_cluster_may_be_running_although_its_store_is_reached_by_another_address`.

## What it cost

A move to a bucket of the same name in another store now needs `--dir` or `--etcd`.
