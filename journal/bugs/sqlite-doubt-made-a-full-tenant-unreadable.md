# A commit in doubt kept its connection from reading a full tenant

## How it showed

An independent test of the clients, by a model, killed a full tenant's server six times. Two of three connections that were trying
inserts could then no longer read.

## The cause

[An earlier fix](sqlite-commit-landed-after-the-look.md) has a connection append a fence at the position of its commit in doubt before it
reads. That fence writes the stamp, and a full tenant takes only drops.

## The fix

If the tenant refuses the fence as full, the connection sends one that only drops the highest page number, which no file reaches.
It takes the commit's position just as well, so no copy of the commit can arrive later.

This fence leaves the stamp of the entry before it. Both uses of the stamp allow that. A commit counts as displaced once the saved log reaches its
position without its stamp. And two logs that show the same stamp at a position have the same pages there, since only such fences can follow it.

## The test

`a_full_tenant_can_be_read_beside_a_commit_in_doubt`, in `crates/tidewell/tests/sqlite/delayed.rs`. It delivers the delayed commit after
the look, and then has old and new connections write after the fence.

## What it cost

That one transaction waits for a refused append, a read and a PUT. No other path has changed. The fence counts against a full tenant's
[allowance for drops that empty nothing](drops-grew-a-full-tenant.md), and the connection cannot read if that is spent. Nor can it if the
tenant is full before its first commit: a log without any stamp could later be taken for another program's, so it gets no such fence.
