# Log that was sent again waited a whole new period to be saved

## How it showed

A server with `--max-undurable-seconds 24` was away for a second, 12 s after 60 tenants had each taken a commit. After 25 s,
8 of those commits were still not durable. With several restarts, log was 86 s old at the default limit of 60.

## The cause

The new attachment draws a new moment in the flush period, and does not know how old the log that it is sent again is.

## The fix

When the library's writer learns that log which a server had acknowledged is lost, it asks for a flush as soon as that log
has been sent again. It does not know the server's limit, so it does not try to wait for part of it. A planned move saves the
log first, and causes no such flush.

## The test

`log_that_a_server_lost_is_flushed_once_it_has_been_sent_again_and_no_other` (`client`).

## What it cost

After a crash or a failover, each tenant that had undurable log is flushed once, early. Those flushes follow the tenants'
attaches, and are bounded as any others are, but they come in the same seconds in which caches are cold.

## Attempts to break it

An independent review gave 20 SQLite databases undurable commits under a limit of 600 s. It killed both servers, killed them
again while the early flush was held at the store, and froze one until it was failed over. Each time, the lost commits were
durable within seconds.
