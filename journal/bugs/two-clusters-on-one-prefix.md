# Two clusters on one prefix adopted each other's tenants

## How it showed

A second cluster that was started on the bucket of a first listed the indexes, took them for tenants that its records had lost, and
attached them. That fenced the first cluster's owners, and the second cluster could serve and delete the tenants.
The documents warned against it, and nothing checked.

## The cause

A cluster must rebuild lost records from the bucket with no operator. A new cluster on a used bucket looks the same as an old cluster
that has lost its records and its servers' disks.

## The fix

The two differ only in their configuration, so the bucket's label records some of that: the URLs by which admitted servers reach their
controllers, and the cluster's name if the servers have `--cluster`. A leader that has no bucket on record refuses a server that shares
neither. Lost records do not change a server's configuration, so they are still rebuilt with no operator.

A cluster on one machine may have other ports in each run. So a loopback URL counts only while something listens on it.

| Also considered | Why not |
|---|---|
| A server's directory remembers its cluster. | It may be erased, and a second cluster's directories are as empty as erased ones. |
| The leader keeps writing a beacon to the bucket. | It costs requests for ever, and a second cluster would take over as soon as the first was down for a moment. |

Two clusters with no names still cannot be told apart if their controllers have the same URLs, or if the first is on loopback and is
stopped. The second is then in every visible way the first one after a total loss. A name settles both cases.

## The test

`a_second_cluster_is_refused_the_bucket_of_a_first` and `a_cluster_that_has_lost_all_but_its_bucket_is_known_by_its_name…`, in `promises/bucket.rs`.

## What it cost

One conditional PUT when a server is admitted with a controller's URL that the label lacks. An unnamed cluster that loses its records,
restarts every server and changes all its controllers' URLs at once needs an operator to delete the label.

## Attempts to break it

An independent review found no evidence that would tell two unnamed clusters with equal URLs apart. An id that a cluster makes up for itself can be kept only in its records,
on its disks or in the bucket. The first two may be lost together, and both clusters read the third.
A second cluster whose servers have run on a bucket of their own is now refused, by [the note in their directories](wrong-bucket-admitted.md#the-fix)
(`a_second_cluster_is_refused_although_neither_has_a_name…`).

## What remains

Take two histories. In the first, an unnamed cluster loses its records and its servers' directories, and is started again. In the second, that cluster is stopped or cut off from the store, and a new one
with the same settings is started in another network. The processes that start have the same settings, the same empty directories and the same bucket in both. They must adopt the tenants in the first, with no
operator, and must not in the second. The beacon that lost above would show a first cluster that is running, but not one that resumes later. `--cluster` makes the settings differ.
`a_new_cluster_is_refused_although_neither_has_a_name…` in `promises/bucket.rs` is expected to fail for ever.

That proof leaves out a first cluster that is running and reaches the store, as it does in the test. Such a cluster could be made to show itself, but we found no small and safe way.

| Evidence | Why not |
|---|---|
| Its indexes or objects advance. | An idle cluster writes nothing, and with a leader it does not even read. And servers that are cut off from their own leader go on committing, so a cluster that had lost its records would refuse the very server that should replace them. |
| Its attachments come back after they have been fenced. | By then the second cluster has served the tenants, and may have deleted them. Both clusters see the same, so neither knows that it is the one to stop. |
| Its servers write a beacon for as long as they have a leader, and a leader without records waits to see whether that advances. | This would work while all is well. It takes a PUT every second or two for ever, a name for each leader's term, and a wait in every recovery from lost records. An election, a pause or a slow store during that wait lets the second cluster in for good. So the operator would still need `--cluster`, which settles every case and costs nothing. |

The running case is therefore given up by choice, and the stopped one by necessity.
