# Strangers stopped the controller by asking for its OpenAPI document

## How it showed

Connections without a token pipelined 2 MB of `HEAD /openapi.json`. On one core, lookups of a route then took 5 to 12 s,
and with etcd the leader lost its lease.

## The cause

The controller built and encoded the whole document for each request, on the runtime that also renews the lease. Nothing
bounded how many requests a stranger could pipeline.

## The fix

The document is encoded once. An HTTP request that no valid token allowed is the last of its connection, so a stranger's
work is bounded by the limit on connections. That also covers forged tokens.

## The test

`the_openapi_document_is_not_built_anew_for_each_stranger`, in `controller/src/front.rs`, and
`a_stranger_gets_one_answer_over_http_however_many_requests_it_pipelines`, in `tidewell/tests/access/shares.rs`.

## What it cost

On a cluster with keys, each request without a token needs a new connection. That includes a load balancer's health
checks and the console's files.

## Attempts to break it

An independent review followed redirects with `curl`, with a token and a body of 9 MB, and fetched the console's page
without a token. Both worked.
