# A stop gave up on a flush that was progressing

## Who found it

An independent test of the fixes to planned changes, by a model.

## How it showed

With 25 MB of WAL and a link of 1.5 MB/s, the server exited after 10 s and had saved none.

## The cause

There were two. Only a finished flush counted as progress of the stop. And each upload had the time
for its own bytes at 2 MB/s, although several shared the link. So all timed out together and began
again: the link carried 87 MB in a minute, and almost nothing was saved.

## The fix

The stop's wait grows by 2 s for each MB of WAL, up to a minute. Bytes handed to sockets were
rejected as a measure, since the buffers of parallel uploads can take them all at once. See [the
design](../planned-changes.md).

An upload that has used up its own time also gets the time for the other uploads that have been in
flight for over a second, up to 32 MiB of them. The first attempt at this counted only the parts of
one object. That saved one large tenant, but not eight small ones, and it delayed the retry of a
part that hangs alone. Now one tenant is saved in 28 s (two runs), and eight in 30 to 34 s (three
runs).

## The test

`a_shutdown_gives_much_log_the_time_that_a_slow_link_needs` (engine) and
`uploads_that_share_the_slowest_link_are_sent_once` (index).

## What it cost

A stop with much WAL takes up to a minute in an outage. If many large uploads vanish together while
small writes get through, their first retry comes up to 17 s later, and each further one up to 34 s
later.
