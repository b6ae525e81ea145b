# A slow leader missed a receipt

An independent test of the fixes to leases and receipts, by a model, found this.

## How it showed

Heartbeats took 0.17 s. The owner died just after a flush, and its newest index was removed. In 6 of
12 rounds the durable LSN fell without an error.

## The cause

A commit fixed its deadline when it began to wait, so the answer to a heartbeat in flight did not put
it off. A full heartbeat also took receipts in the order of their names, which could starve late names.

## The fix

A commit waits until the leader has its receipt or has really been silent for 0.25 s. A full heartbeat
takes the oldest receipts. The tests are `a_commit_waits_for_a_slow_leader_that_keeps_answering` and
`a_full_heartbeat_takes_the_oldest_receipts`.

## The cost

A slow leader adds up to three of its round trips to a commit, or two once they exceed 0.1 s.
