# A receipt died with its owner, and a lost head went unnoticed

An independent test of administrative requests, by a model, found this.

## How it showed

The owner was killed just after it had reported a commit, and that index was removed from the bucket.
The tenant came back at the earlier LSN with no error, although neither the server's directory nor the
records had been lost.

## The cause

A commit was reported while its receipt was only in the owner's memory. Heartbeats carried it up to
0.1 s later, and the note up to 1 s later.

## The fix

A commit sends a heartbeat at once, and is reported when the leader has answered. Commits that come
together share one heartbeat.

Flushes must go on without controllers, and must not wait for the local disk. So no commit waits for
a leader that has been silent for 0.25 s. If the owner then crashes within a second and the index is
removed too, nothing is left that could show the loss. The same holds if the leader crashes together
with the owner, before it has saved the receipt.
A backup [asks the owner](a-backup-copied-a-head-that-had-gone-back.md).

The tests are `a_commit_is_reported_only_once_the_leader_has_its_receipt` and
`a_leader_that_falls_silent_delays_commits_once_and_briefly`.

## The cost

Each commit takes one more round trip, to the leader. A server sends up to one more heartbeat for
each commit, but no more than one in two round trips. When a leader dies, commits pause once, for up
to 0.25 s. [One leader](../one-leader.md#what-the-wait-for-a-receipt-costs) has the measurements.
