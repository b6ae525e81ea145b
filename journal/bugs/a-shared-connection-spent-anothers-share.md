# One tenant spent another's share on a shared connection

## Who found it

An independent test of tokens and limits, by a model.

## How it showed

A connection presented tokens for `shop` and then for another tenant, which kept thousands of
requests waiting. On a connection of its own, all of `shop`'s flushes and early reads were
`overloaded`. Once [appends were admitted first](an-overloaded-append-was-applied.md), so were its
appends.

## The cause

Every request on a connection was charged to the scope of its first token.

## The fix

A request for another tenant is charged to the scope that allows it. The socket's buffers and the
large frames that are arriving still count against the first scope, since the server does not know
their tenant when it charges them.

## The test

`requests_that_wait_on_a_shared_connection_spend_only_their_own_tenants_share` (`tidewell`,
`access`).

## What it cost

Such a request takes two more lookups in hash tables if it has to wait. A request that is answered
at once takes none.
