# The writer never got its log through a slow path that buffers

## How it showed

Behind a proxy that passes 400 KB/s, 8.2 MB of log should take 20 s. After 100 s the link had carried 40 MB, and nothing was ingested.

## The cause

The proxy took an append of 4 MiB into its buffers, and the ping waited behind it. After 2 s the client took the server for
frozen, closed the connection, and sent the same append on the next.

## The fix

A connection that replaces a silent one gives its ping one more second for each 32 KB of the longest append that is unanswered. An append's deadline
grows likewise. While a long append waits, the writer has the route checked, so it still leaves a frozen server once the tenant has moved.
Smaller appends would not have been enough, since one entry may have 64 MiB.

## The test

`client/tests/scripted/slow_path.rs`.

## What the fix cost

The first attempt on a slow path is still wasted, and a path below 32 KB/s may still carry nothing. If a connection that replaced a silent one dies
without a word while its tenant stays, an append of 4 MiB waits 133 s and not 2 s before it is sent again. Reads are not affected.

## Attempts to break it

An independent review found that the times of all unanswered appends were added up. Writers share connections, so 100 of them would have kept a dead one
for hours and not for 133 s. Each answer is a sign of life, so only the longest append now counts (`the_appends_of_many_writers…` in `connection/link.rs`).
