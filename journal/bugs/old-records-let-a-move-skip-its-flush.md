# Old records let a planned move skip the owner's flush

## Who found it

An independent test of moves, deletions and leaders, by a model.

## How it showed

The records were restored, and a tenant's real owner registered 0.5 s after its former one. A drain or
an unforced migration in between lost acknowledged WAL.

## The cause

The former owner registered without the tenant, so the leader ordered an attach there, which the bucket
would have refused. The move took the tenant to be between owners, and went ahead in a generation above
the real owner's.

## The fix

A planned move waits until an attach that rests only on a record has been tried against the bucket, or
until [a read of the head](a-move-back-passed-an-unknown-owner.md) shows no later owner.

## The test

`an_attach_that_rests_on_an_old_record_is_not_moved_past_the_real_owner` (controller).

## What it cost

If the server of such an attach is out of touch, an unforced migration is `unavailable` until the
failover.
