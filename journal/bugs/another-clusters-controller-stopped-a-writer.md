# Another cluster's controller made a writer discard its WAL

## Who found it

An independent test of the client libraries, by a model.

## How it showed

One of a client's two URLs had passed to another cluster. The client's own controller and the
tenant's owner crashed for 3 s. The writer stopped with `no_such_tenant` and discarded acknowledged
WAL, and the client stayed with the other cluster.

## The cause

Lookups named no cluster, so any controller's denial was believed.

## The fix

Only a handle's own cluster can end it. A route of another cluster is `unavailable` to the handle. A
denial names no cluster, so the handle asks once more, naming its own, before it believes one. The
Python client names its cluster in every lookup.

A client with several URLs also names the cluster of its first route in all its calls to
controllers, and passes over one that refuses the name or the token. That keeps its new handles in
the same cluster. It gives that cluster up once more than half of the URLs lead to another, as they
do after a restore, or [sooner if it has no handles](a-replaced-cluster-is-not-found.md).

## What failed

The first fix had only the second rule, and let old handles end with `no_such_tenant` once the client
had left. So a client with one URL still discarded its WAL. A client cannot tell a cluster that is
gone from one whose address is borrowed for a while, so no final answer is true in both cases.

To keep the WAL but still return `no_such_tenant` was rejected, because a program that is told so
drops its writer.

## The tests

`another_cluster_at_the_only_url_does_not_end_a_tenant` and
`another_cluster_is_believed_only_once_it_has_most_of_the_controllers_urls` (`tidewell-client`,
`scripted`), and `another_clusters_controller_cannot_end_its_tenant` (`tidewell`, `python`).

## What it cost

A handle that outlives its cluster is `unavailable` for ever, and its writer's waits do not end. The
error and `trouble` name the cluster. The manual's steps for a restore include a restart of the
clients. A handle of a deleted tenant makes one more lookup.
