# Challenges swamped a slow etcd

An independent test of [the election](../one-leader.md), by a model, found this regression.

Each sync of etcd took 0.6 s, and a follower missed one answer of the leader. Every overlapping renewal
answered the challenge with a write, and a follower that was cut off challenged again after each
answer. The writes queued and held up the reads, so the term ended, and nobody led for 30 s.

A follower now challenges a term once for each silence, and the leader sends one answer at a time. If
a leader dies after it has answered, and no follower has reached it in between, the takeover needs two
leases. So it does if the one challenge is lost.

The test is `a_leader_is_challenged_once_for_each_silence`. It does not cover the single answer.

## What remains open

A leader that is cut off from its follower now stays. **One that pauses for 0.5 s on that disk still loses
its term,** and nobody led for 29 s in one run. The likely cause is that the pause, the challenge and its
answer together outlast the lease of 2 s. Nobody is elected on such a disk, as in earlier versions, since a
campaign's calls time out after 1 s.

Two remedies were considered and not built. A later challenge slows every takeover from a frozen leader,
and only moves the fault to a longer pause. A renewal that counts before the answer is written makes two
leaders in the model (`IgnoresAChallenge`). The next thing to try is a campaign that succeeds on a slow disk.
