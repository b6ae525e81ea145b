# A doubled slash let an adoption take a running cluster's bucket

## Who found it

An independent test of the operator's tools, by a model.

## How it showed

A cluster ran on `s3://BUCKET/live`, and `init --adopt --store s3://BUCKET//live` succeeded without `--dir`.
The cluster went on reporting commits as durable, and the new cluster lacked them all.
`backup --to s3://BUCKET//objects` also wrote among the live keys.

## The cause

The store ignores a slash before the prefix, but the comparisons of URLs ignored only those after it. So the
bucket passed for a copy, which needs no lock.

## The fix

The label, the backup's test for overlap and the controller's `--store` compare the segments of URLs. A label
keeps the spelling that it was made with, so stored labels need no change.

## The test

`no_spelling_makes_a_clusters_bucket_pass_for_a_copy` and `no_spelling_hides_that_a_prefix_lies_among_a_buckets_keys`
in the index, `a_server_may_spell_the_clusters_bucket_in_another_way` in the controller, and
`testing/regressions/doubled_slash_adopts_a_running_cluster.py`.

## What it cost

No request, and no change of format. It was not timed.

## What remained

The same loss followed from a `--dir` or an `--etcd-prefix` that is not the controllers'. That has
[a fix of its own](a-wrong-directory-adopted-a-running-cluster.md).
