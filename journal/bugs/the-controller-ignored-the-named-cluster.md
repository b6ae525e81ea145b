# The controller ignored the cluster that a deletion named

## How it showed

An independent test of the fixes to identities, by a model, found it. A `DELETE` with `?cluster=` of
one cluster deleted the tenant of another.

## The cause

The controller checked that parameter only in the requests that it redirects.

## The fix

It checks the parameter before it dispatches any request.

## The test

`a_request_that_names_another_cluster_is_refused`, in the controller's `tests/scripted/requests.rs`.

## What it cost

Each request's query is parsed once more.
