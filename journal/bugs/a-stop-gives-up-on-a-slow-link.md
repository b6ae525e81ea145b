# A stop gave up on a flush that was progressing

## How it showed

It was found by an independent test of the fixes to planned changes, by a model. With 25 MB of WAL
and a link of 1.5 MB/s, the server exited after 10 s and had saved none.

## The cause

Only a finished flush counted as progress.

## The fix

The wait grows by 2 s for each MB of WAL, up to a minute. Bytes handed to sockets were rejected as a
measure, since the buffers of parallel uploads can take them all at once. See [the
design](../planned-changes.md).

## The test

`a_shutdown_gives_much_log_the_time_that_a_slow_link_needs` (engine).

## What it cost

A stop with much WAL takes up to a minute in an outage.

## A second cause

One tenant with 25 MB still saved none of it within the minute, and eight that shared it could lose
most. `--link-mb-s` is a thousand times too high here, so all uploads started at once. Each had the time
for its own bytes at 2 MB/s. They timed out together and began again, while the sockets still sent the
abandoned attempts. In one run the link carried 87 MB for almost nothing.

Two fixes were built and undone.

| An upload also gets the time for | One tenant | Eight tenants | Why it was undone |
|---|---|---|---|
| The other parts of its object | Saved in 32 s | Lost | It also delays the retry of a part that hangs alone. |
| All uploads that have been in flight for over a second, up to 32 MiB | Saved in 28 s | Saved in 30 to 34 s | See below. |

An independent test of the second, by a model, showed that it takes vanished uploads for slow ones. A
stop lost 42 MB after an outage of 25 s, which it otherwise saves in 33 s. A server with hanging uploads
was failed over after 105 s, and not 32 s. And 67 MB at 1.5 MB/s were still lost. An outage is the more
common fault.

No deadline can tell the two cases apart, and the HTTP client does not show what the peer has
acknowledged. So the third fix serves both at once. Deadlines and retries are as they were, but the
oldest attempt [goes on beside its retries](../../crates/storage/store/src/overdue.rs), and the first to
succeed counts. One tenant's 25 MB were saved in 39 s, and those of eight in 45 s. The test is
`an_upload_that_misses_its_deadline_loses_none_of_its_progress`.

The retries still took half of the link, until [they were paced](a-backlog-on-a-slow-link-was-never-saved.md).
Those times are now 36 s and 29 s.
