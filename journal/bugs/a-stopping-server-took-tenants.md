# A server that was stopping took tenants, and never opened them

## Who found it

An independent test of moves, deletions and leaders, by a model.

## How it showed

A server got `SIGTERM` with 20 MB of WAL to save on a slow link. A drain, a migration or a failover gave
it tenants, whose reads then failed for over 35 s.

## The cause

The server goes on sending heartbeats during its last flushes, so it was `well`. It refused to open
attachments, but told nobody.

## The fix

It answers a call to warm or to attach as a server without room does. So a move is called off before the
hand-over, and a failover goes elsewhere. It ends an attachment that the leader wants to open.

## The test

`a_server_that_is_stopping_keeps_no_tenant_that_it_will_not_open` (engine).

## What it cost

Nothing. A failover that tries this server first is still slower than usual: the longest gap in one run
was 3.7 s.
