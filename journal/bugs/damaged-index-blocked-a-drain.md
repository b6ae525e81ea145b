# One damaged index made a server impossible to drain

## How it showed

`node drain` and `node remove` failed for ever with `server 0 has 0 tenants so far, and moves go on`.

## The cause

A drain waits until the server has let go of its tenants. A former owner was told to do so only after the next attach
had succeeded, and no attach of a damaged index succeeds.

## The fix

A former owner is also told once the attach has failed as `corrupt`. The balancer no longer waits for such an attach
before its next round of moves.

## The test

`operator::a_tenant_whose_index_is_damaged_holds_up_no_drain_and_no_removal` on real processes, and
`a_drain_ends_although…` in `placement::tests::balance`.

## What it cost

A client that still read such a tenant at its former owner is now sent on, and gets `corrupt` as every other client
does.

## Attempts to break it

An independent review read the fix, and ran the original case again together with the later changes. It found no gap.
