# A deletion denied a tenant that a late creation had just made

## Who found it

An independent test of moves, deletions and leaders, by a model.

## How it showed

A creation timed out in the network, and arrived while a later deletion was reading the name. The
deletion answered `no_such_tenant`, and the tenant existed.

## The cause

The deletion voided the tickets of creations that were still on their way. Unlike a lookup, it did not
check whether one had begun since its read.

## The fix

Both now call `Placement::deny`, and read the name again if it has been placed.

## The test

`a_deletion_does_not_deny_a_tenant_that_was_created_during_its_read` (controller).

## What it cost

One more read in that case.
