# One index that the store did not answer for kept all of a server's routes unconfirmed

## How it showed

GETs of one tenant's index hung, and the controller was restarted. From then on no tenant of that server could be read through the controller,
opened by a new handle or deleted, though the server was listed as well.

## The cause

A server told a new leader with one flag that it had checked all of its indexes. And a check that was retried kept its place among the 64 that
ran at once, so 64 such indexes stopped all the others.

## The fix

Until it is sure of all, a server names the tenants that are still unchecked, in at most two heartbeats a second, and the leader confirms the rest.
A check that fails goes to the back of the queue.

## The test

`an_index_that_the_store_does_not_answer_for…` in `promises/replaced_owners.rs`, and `indexes_that_the_store_does_not_answer_for…` in
`tenant/tests/tenant/leases.rs`.

## What the fix cost

The heartbeat has a new field. One without it confirms nothing until its server is sure of all, as before.

## Attempts to break it

An independent review repeated the case on real processes, and followed the list of unchecked tenants through attaches that are under way and losses that
have yet to be reported. It found no route that is confirmed too early or never.
