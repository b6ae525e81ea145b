# While a disk hung, queued reads were refused late

## How it showed

A read in the queue for a hung disk got `moved` only when its own wait had ended, and one that left the queue waited for a further 10 s. `docs/protocol.md` had been changed to admit that.

## The cause

With no progress on the disk, the queue let one read go each second. A read's wait for storage was counted from when it left the queue.

## The fix

The queue has a turn at least every 250 ms, and a read whose attachment has ended does not use that turn up. The time in the queue counts towards the wait for storage. A ring whose reads have
stalled empties its queue, so it has no backlog to wait behind. The document has its earlier sentence again.

## The test

The three tests in `server/src/wire/requests/tests.rs`, on a real ring whose files are pipes.

## What the fix cost

On a busy disk, too, a read that has queued has that much less time before it is refused.
