# A running program does not find a replaced cluster while half of its URLs are down

## Who found it

An independent test of the clients, by a model.

## How it showed

A SQLite program had two controller URLs, of which one was down. After the cluster was replaced, it
could open no tenant, although a new process could.

## The cause

A client [stays with its first cluster](another-clusters-controller-stopped-a-writer.md) until more
than half of its URLs lead to another. That fix caused this bug.

## The fix

There is none yet. A lower threshold would bring the earlier bug back, which discarded WAL: with two
URLs, the client sees the same answers in both cases. Binding each handle to a cluster, instead of
the whole client, has not been tried.

## The test

`testing/known-issues/client/replaced_cluster_is_never_found.py` is expected to fail.
