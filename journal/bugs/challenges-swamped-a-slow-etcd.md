# Challenges swamped a slow etcd

An independent test of [the election](../one-leader.md), by a model, found this regression.

Each sync of etcd took 0.6 s, and a follower missed one answer of the leader. Every overlapping renewal
answered the challenge with a write, and a follower that was cut off challenged again after each
answer. The writes queued and held up the reads, so the term ended, and nobody led for 30 s.

A follower now challenges a term once for each silence, and the leader sends one answer at a time. If
a leader dies after it has answered, and no follower has reached it in between, the takeover needs two
leases. So it does if the one challenge is lost.

The test is `a_leader_is_challenged_once_for_each_silence`. It does not cover the single answer.

## Nobody was elected on such a disk

A leader that paused for 0.5 s still lost its term, because the pause, the challenge and its answer
together outlast a lease of 2 s. Nobody then led for 29 s. A campaign gave up each of its two writes
after 1 s, and its lease ran from before both, so it had run out by the time of the victory.

The grant may now take a whole lease, and the claim 3 s. The term runs from the first renewal that finds
the claim. Until then, reads must show the same vacancy without a gap of a whole lease, so no other term
can hide in between. These are the steps `Look`, `Claim` and `Renew` of the model `election`, with the
wait before the claim drawn out.

The test is `a_controller_is_elected_although_its_two_writes_outlast_a_lease`.

In four runs, nobody now led for 5.5 to 6.6 s. We also killed the leader and a server together, once for
each delay, and timed the failover on a busy machine.

| Delay of each sync | Before | After |
|---|---|---|
| 0.25 s | 5.8 s | 6.0 s |
| 0.4 s | None in 75 s | 13.3 s |
| 0.6 s | None in 75 s | 16.5 s |

An election takes one more read. A challenge can still cost a term on such a disk. A later challenge
would slow every takeover from a frozen leader, and a renewal that counts before its answer is written
makes two leaders in the model (`IgnoresAChallenge`).
