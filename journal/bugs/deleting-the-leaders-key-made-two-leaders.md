# Deleting the leader's key made two leaders

A model found this by reading the manual, which warned against deleting the key or revoking its lease.

A follower claimed the key at once, while the leader went on renewing serving leases until its next
contact with etcd. The cause, the fix and the cost are those of
[the stalled member](a-stalled-etcd-member-made-two-leaders.md), and the warning is gone.

The test is `a_vanished_key_lets_nobody_lead_until_its_leader_has_resigned`, which deletes the key in
a real etcd.
