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

A request for another tenant is charged to the scope that allows it. So is a large frame: on a
connection with several scopes, the server waits for the tenant's name, which is among the first 64
bytes of the body, before it takes a lease.

The socket's buffers, its unsent answers and its table of tokens belong to no one tenant. A
connection with several scopes has them counted apart from the first scope's own connections. Its
unsent answers count against every tenant on it, or the reads of one tenant could fill the budget
without ever reaching its share.

## The test

`requests_that_wait_on_a_shared_connection_spend_only_their_own_tenants_share`,
`a_large_frame_on_a_shared_connection_spends_the_share_of_the_tenant_that_it_names` and
`shared_connections_leave_their_first_tenant_its_own_share_of_buffers` (`tidewell`, `access`).

## What it cost

Such a request takes two more lookups in hash tables if it has to wait. A request that is answered
at once takes none.
