# `init --adopt` took a running cluster's bucket

## How it showed

A review of the manual's assumptions, by a model, found it. `init --adopt` on the bucket of a
running cluster succeeded. That cluster's servers could then not restart, and a second cluster could
start on the same bucket.

## The cause

The lock on the controllers was optional, and nothing else looked for a cluster.

## The fix

If the label is sound and names this URL and endpoint, and a server has written to the bucket, the
adoption needs `--dir` or `--etcd`. It then refuses while a controller leads. Watching the bucket
for commits would miss an idle cluster.

Two whole copies of a bucket still cannot be told apart. Nor does a plain copy say what it lacks, or
an endpoint where it will lead later.

## The test

In the index's `tests/remote/backup/only_copy.rs`:
`a_clusters_own_bucket_is_adopted_only_while_its_controllers_cannot_lead`.

## What it cost

Giving an abandoned bucket a new id takes one more flag.
