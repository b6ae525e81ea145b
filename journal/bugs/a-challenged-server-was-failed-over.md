# A sound server was failed over while it waited for its challenge

## How it showed

An independent tester found it by attacking [the check for replicas](a-replica-passes-for-the-bucket.md), which had caused it. A server restarted at once with a new endpoint of the same store, while the only other server's
store took 1.7 s to answer. The first was kept waiting for 12 s, and its tenant went to the slow server. A restart within about 3 s is to move nothing.

## The cause

A run is not heard until it is admitted. So the server counted as silent while the leader itself kept it waiting.

## The fix that was undone

The leader put the failover off by up to 15 s while a new run waited for its challenge. Another independent tester then gave that run the endpoint of a replica. A wait that long ends in an admission that nobody has confirmed,
so the server kept its tenants, and an append that it reported durable was only in the replica. Without the fix, its tenants had left by then. A needless failover loses nothing, so the fix was undone.

## How it ended

The leader no longer challenges servers. Each server checks its endpoint against the bucket's label as it starts, so the wait is gone, and its test with it.
