# A repeated request for a branch stopped the branch's writer

## How it showed

An independent test of the client library, by a model, found it. A client repeated `branch_tenant` while it wrote to the branch. The writer stopped with `no_such_tenant`, and discarded its WAL.

## The cause

`forget_owner` cleared the route and left it marked as confirmed. That pair is how the client records the controller's word that a tenant does not exist.

## The fix

`forget_owner` clears both under one lock, which leads to another lookup. A change also keeps a route that already has the right incarnation.

## The test

`a_route_that_is_forgotten_does_not_pass_for_a_denial`, in `crates/clients/client/src/routes.rs`.

## What it cost

Nothing.
