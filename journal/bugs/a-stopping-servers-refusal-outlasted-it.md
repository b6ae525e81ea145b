# A stopping server's refusal outlasted its restart

## Who found it

An independent test of the controller's verdicts and moves, by a model.

## How it showed

One of two servers crashed while the other was saving its WAL after `SIGTERM`. Once the second had
restarted, the first one's tenant stayed unserved for another 30 s.

## The cause

[A stopping server refuses tenants](a-stopping-server-took-tenants.md) as a full one does. The leader
keeps a tenant that lacks room from a restarted server for 30 s.

## The fix

The refusal says that its server is stopping. The leader then looks for another server, but does not mark
the tenant as lacking room. It also forgets a server's refusals when that server restarts.

## The test

`a_refusal_by_a_server_that_was_stopping_ends_with_its_run` (controller).

## What it cost

Nothing. A leader of an earlier version ignores the new field, so it can still make a tenant wait those 30 s.
