# A sound server was failed over while it waited for its challenge

## How it showed

An independent tester found it by attacking [the check for replicas](bug-a-replica-passes-for-the-bucket.md), which had caused it. A server restarted at once with a new endpoint of the same store, while the only other server's
store took 1.7 s to answer. The first was kept waiting for 12 s, and its tenant went to the slow server. A restart within about 3 s is to move nothing.

## The cause

A run is not heard until it is admitted. So the server counted as silent while the leader itself kept it waiting.

## The fix

The leader puts off the failover of a silent server while a new run of it keeps asking, and is told to write a challenge or to wait for a witness (`Signs::is_kept_waiting`). That ends as soon as the endpoint is refused,
or when the run has not asked for as long as a failover takes. It adds at most 15 s, counted from the last run that was admitted, so a server that keeps restarting cannot keep its tenants unserved.

## The tests

`a_restarted_server_keeps_its_tenants_while…`, in `controller/src/placement/tests/bucket.rs`, fails without the fix. `a_challenge_that_fails_or_never_ends…` checks the three limits.

## What it cost

Availability: the tenants of such a server are not served while it waits, where a failover began after 4.5 s. In the case above, the server now keeps its tenant and is ready 14 s after its start. No format or message has changed.
