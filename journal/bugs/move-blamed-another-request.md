# A move whose target failed got a final conflict

## How it showed

The target of a move died, and the failover put the tenant elsewhere. The move was answered with `conflict: another
request moved…`, although no other request had been made.

## The cause

The move took any owner other than its target for the work of another request.

## The fix

Only a request changes a tenant's pin. So the answer is `conflict` only if the pin now names another server, and is
otherwise `unavailable`. The move does not try again by itself, since two rival moves would then undo each other for
ever.

## The test

`operator::a_move_whose_target_dies_is_refused_as_retryable`, on real processes.

## What it cost

Nothing.

## Attempts to break it

An independent review read the fix, and ran the original case again together with the later changes. It found no gap.
