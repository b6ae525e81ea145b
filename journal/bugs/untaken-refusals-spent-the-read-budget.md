# Refusals that were not taken spent everybody's budget for reads

## How it showed

1,500 connections without a token pipelined malformed frames and did not take the refusals. Every read of another tenant
that needed the disk or the store was then refused, at any `--memory-mb`. The same flood took a server with a budget of
500 MB to 1,251 MB. 500 connections with one token to read did much the same.

## The cause

Unsent answers were charged to the budget for reads that wait, without asking whether the caller had room, or had a
share at all. A connection also answered every frame that it had received, even with its outbox full, and a frame of 14
bytes gets a refusal of 92.

## The fix

What a connection keeps for its socket has a budget of its own, apart from the answers of reads that were admitted to
the budget for reads. A connection whose caller has no room there, or that has shown no token, is *frugal*: it keeps one
answer and a few KB of input at a time. Once a turn is over, a connection only queues reads, and other frames stay in
the inbox. That also ends a turn of many small appends.

We could have closed the connections of a caller that is over its share. But an honest client on a saturated link is
over its share too, and slowing it down is enough.

## The test

`refusals_that_strangers_leave_untaken_spend_no_budget` and
`refusals_that_a_reader_leaves_untaken_spend_only_its_share_of_socket_buffers`, in `tidewell/tests/access/shares.rs`.

## What it cost

A frugal connection makes a system call for each page, and its reads of several pages can be refused as `overloaded`
although they are cached. There is a new gauge, `tidewell_socket_buffer_bytes`.

## Attempts to break it

An independent review pipelined 21,000 reads, pings and appends on frugal connections, before and after their tokens,
and up to 5,000 on sockets that it then half closed. Each got exactly one answer, and every page was right.
