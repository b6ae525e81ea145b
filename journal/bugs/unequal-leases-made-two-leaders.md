# Unequal leases made two leaders after etcd was wiped

An independent test of the controller, by a model, found this.

## How it showed

The leader had `--lease-seconds 20` and its peer had 2. The leader and a server were cut off, and
etcd was wiped. The peer led after 4 s, and the old owner answered after its successor.

## The cause

A controller waited for its own lease, although the lease that had to run out was another's.

## The fix

No leader relies on a renewal for more than 3 s, and a controller that may have missed a renewal
waits at least that long. [The design](../one-leader.md#leases-of-different-lengths) says why
remembering the leader's setting is not enough.

The test is `a_newcomer_with_a_short_lease_outwaits_a_forgotten_leader_with_a_long_one`.

By default, the first election after a start or an outage of etcd takes a second longer. Values of
`--lease-seconds` above 3 no longer lengthen a leader's lease.
