# A slow disk under etcd left no leader

An independent test of [the new election](../one-leader.md), by a model, found this regression.

With syncs of 0.55 s or more, the leader's term ended and nobody was elected. In the design of
`9a0766ed`, each renewal wrote to etcd. The writes queued behind each other, and each was given up
after a second.

Renewals only read again. The leader writes only to answer the challenge of a follower that cannot
reach it. The cost is a probe of the leader ten times a second.

The test is `a_leader_needs_etcds_disk_only_to_answer_a_challenge`.
