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

## What remains

The same loss follows from a `--dir` or an `--etcd-prefix` that is not the controllers', since its lock keeps
nobody out. The adoption's fence stops a server, but a leader attaches again above it.
`testing/known-issues/wrong_directory_adopts_a_running_cluster.py` shows this. These fixes were considered, and
none has been built:

| Option | What stands in the way |
|---|---|
| Refuse records that do not name the cluster | Empty records are also what the loss of the directory leaves, and an idle cluster writes nothing that would show it to be alive. |
| Mark the fence as damaged | A repeat of an interrupted adoption would take every tenant for `corrupt`, and new names would not be fenced. |
| Have every attach read the label after it has written its index | This looks right, since the claim precedes the fences. It changes rule 5, so the model must check it first, and it adds a round trip to each failover. |
