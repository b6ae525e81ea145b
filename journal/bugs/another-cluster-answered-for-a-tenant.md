# A server of another cluster answered for a tenant

## How it showed

An independent test of failovers, by a model, found it. A server died, and a server of another
cluster got its address. A SQLite connection with a cached route read that cluster's rows, and
committed there. It takes two clusters without keys, or with the same keys.

## The cause

A request named only the tenant, the incarnation and the generation, and every cluster counts those
from 1.

## The fix

A route names its cluster. Clients send that id as the first frame of each connection, and in the
query of each HTTP request, as do the controller's redirects and its own calls to owners. A server
of another cluster refuses, and the client looks the route up again.

The controller's address can be taken over in the same way. So a handle stays with the cluster in
which it was opened, and [is `unavailable`](another-clusters-controller-stopped-a-writer.md) under
another's controller.

## The test

In `promises/addresses.rs`:
`a_server_of_another_cluster_that_has_taken_an_owners_address_answers_no_client` and
`a_handle_stays_with_its_cluster_when_another_takes_the_controllers_address`.

## What it cost

One frame of 38 bytes on each connection, with no round trip, and one comparison for each frame.
Clients must reopen their tenants after any `init --adopt`, also when a cluster has only moved.
Clients that do not send the id are not protected.
