# The replica's test raced with a heartbeat

## How it showed

CI found it. `a_replica_is_refused_although_no_other_server_answers` is expected to fail with "durable log was lost", and once failed with `corrupt` instead.

## The cause

The test has the former owner save log in the bucket, and then asks the successor on [the replica](a-replica-passes-for-the-bucket.md) for it. If the former owner's heartbeat fell into the few milliseconds between the two,
the leader saw from its floor that the successor's index did not descend from it, and had the tenant refused. The system was right to do so. The test was wrong to leave the order open.
A pause of 2 s before the last question gave the same failure at once.

## The fix

The former owner stays paused until the successor serves, and the controller is paused before it resumes. So no floor can arrive, and the test asks the successor directly. It demands what it did before.

## The test

The test itself, which gives the same result with pauses of 2 s and of 7 s after each of its steps.

## What it cost

Nothing.

## The review

Somebody else read the change, and found the test as strict as before. It passed 81 runs with random delays, of the kind that had made the old test fail.
