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
The stamp in page 0 has two new last fields. Old stamps read as having no grace, and earlier builds ignore them.

## Attempts to break it

An independent review killed writers while they sent 3 MB and 30 MB. The next writer waited 17 s and 65 s, and 15 s if the killed one
had `timeout=10`, as documented. An earlier build waited 5 s. But its stamps left the killed writer's grace in the page, so that its own
locks then lasted 65 s. The grace now names the position that it is for (`layout::tests::the_stamp_of_an_earlier_build…`).
