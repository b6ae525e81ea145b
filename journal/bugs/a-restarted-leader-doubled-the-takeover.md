# A restarted leader doubled the takeover

An independent test of [the election](../one-leader.md), by a model, found this regression.

A leader with a lease of 3 s was killed and started again at once. In 7 of 17 kills the takeover took
6.4 s, and not 3.4 s. The new process answered the followers' probes, so nobody challenged the dead term.

A controller now challenges a key that holds its own URL. That costs one write, and the model `election`
already allows a challenge at any moment.

The test is `a_restarted_leader_challenges_its_former_term`.
