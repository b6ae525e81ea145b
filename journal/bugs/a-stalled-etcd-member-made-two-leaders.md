# A stalled member of etcd made two leaders

Two independent tests, by models, found this: one of the controller, and one of what the code assumes
of etcd.

## How it showed

etcd's leading member was paused, or its `fdatasync` hung, for longer than `--lease-seconds`. As it
woke, the leading controller and one server were cut off. A second controller led 0.1 s later and
moved a tenant. The old owner went on answering, with other bytes at an LSN that was durable at its
successor.

## The cause

The member that wakes revokes the leases that have expired by its old timers. A follower took the
vanished key as proof that the term was over, while the leader still relied on its last renewal.

## The fix

A follower stands only after a resignation, or one lease after it has seen that the leader can no
longer renew. [The design](../one-leader.md) has the options.

The test is `a_vanished_key_lets_nobody_lead_until_its_leader_has_resigned`.

Each follower now probes the leader ten times a second. A takeover after a crash is as quick as
before, but one from a leader that has lost only etcd takes a lease longer.
