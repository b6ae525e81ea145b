# A backlog on a slow link was never saved

## Who found it

An independent test of moves, deletion and leaders, by a model.

## How it showed

A writer sent 700 MiB to a server whose link carried 8 MB/s, which takes 92 s. After 263 s, 2 GB had
been sent and nothing was durable.

## The cause

Dozens of uploads shared the link, missed their deadlines together, and began again. With [overdue
attempts kept going](a-stop-gives-up-on-a-slow-link.md), only 64 MiB were durable after 227 s,
because the retries took most of the link.

## The fix

Large retries beside an overdue attempt together go at 2 MB/s, the rate that the deadlines assume.
An attempt is repeated at once if one of its size has begun later and succeeded, since the link is
then not what holds it up. So the first success after an outage releases them all. The backlog was
saved in 127 s.

A congestion window was considered, but an upload that always hangs would hold it for ever longer.

## The test

`overdue_uploads_are_repeated_slowly_until_a_later_one_overtakes_them`.

## What it cost

After an outage in which uploads vanished, the first large retry can be up to 8 s later. Overdue
uploads hold up to 256 more sockets.
