# A commit that took over 5 s to send lost its lock, every time

## How it showed

At 4 MB/s, a transaction of 30 MB was busy at every `COMMIT` beside a writer of one row every 2 s.

## The cause

The lock is renewed through the log, and no renewal can pass an entry that is on its way.

## The fix

Before an entry of 250 KB or more, the writer renews its lock with a second of grace for every 250 KB, up to its
`timeout`. Other connections honour up to ten minutes.

## The test

`slow_link::a_writer_keeps_its_lock…`, in `crates/tidewell/tests/sqlite`.

## What it cost

One more round trip for such a commit. A writer that is killed while it sends one holds the others up for the grace too.
The stamp in page 0 has a new last field. Old stamps read as having no grace, and earlier builds ignore it.
