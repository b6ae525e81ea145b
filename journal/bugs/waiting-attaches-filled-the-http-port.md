# Attaches that waited for the store filled a server's HTTP port

## Who found it

An independent test of failovers, by a model.

## How it showed

Users asked for 150 new tenants during an outage of the object store. A server of 500 MB then answered
no new HTTP connection, not even for cached reads or `/healthz`.

## The cause

Each attach held a connection until the store answered. The leader sends up to 256 orders at once, and
that server takes about 120 connections.

## The fix

Attaches, commits and stops may hold a quarter of the port's connections. Any further call is answered
`unavailable` after 0.1 s. Its work goes on, and the leader's repeat joins it. Narrower lanes in the
leader were rejected, since only the server knows its limit on descriptors.

## The test

`attaches_that_wait_for_the_store_leave_the_http_port_to_clients` (`promises`).

## What it cost

In a burst of slow orders to a small server, the leader may learn an outcome up to 2 s late. Batches of
attaches, which failovers and restarts use, are not affected.
