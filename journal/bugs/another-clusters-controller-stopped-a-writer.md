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

A client with several URLs names the cluster of its first route in all its calls to controllers, and
passes over one that refuses the name or the token. It gives that cluster up once more than half of
the URLs lead to another, as they do after a restore.

Never to give it up was rejected, because old handles must end with `no_such_tenant` after a
restore, and new ones must work. To demand all the URLs would let one dead controller prevent both.

## The test

`another_cluster_is_believed_only_once_it_has_most_of_the_controllers_urls` (`tidewell-client`,
`scripted`).

## What it cost

A client that outlives a restore gets `unavailable` until most of its controllers are up. A client
with one URL still believes whichever cluster has that address.
