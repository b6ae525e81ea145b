# Idle connections and tiny held appends kept whole buffers

## How it showed

4,800 idle connections, after one append of 56 KB each, kept a server with a budget of 500 MB at 773 MB. Tiny appends of
a tenant that was held back, each sent beside a large frame, took it to 610 MB.

## The cause

A connection's buffer for requests never shrank, TLS kept 64 KiB for reading ahead, and connections were bounded only by
descriptors. A waiting append was a slice of the buffer that it came in, but was charged for its own length.

## The fix

Both buffers are given up when they are empty, and are charged to the caller while they are not. Each port takes only as
many connections as fit in a quarter of the memory. A port keeps at most 2,048 idle HTTP connections of tenants, which
matters for the controller. The entries of a small append are copied out of the buffer.

## The test

`idle_connections_do_not_keep_the_buffers_of_their_last_requests` and
`tiny_appends_that_are_held_do_not_keep_the_buffers_that_they_came_in`, in `tidewell/tests/access/memory.rs`, and
`a_tenant_cannot_keep_a_large_port_full_of_idle_connections`, in `access/src/serving/connection_limiter.rs`.

## What it cost

One more copy of each append of up to 64 KiB. HTTP over TLS reads 4 KB at a time. A server of 500 MB takes 1,907 binary
and 381 HTTP connections, and one of 2,000 MB takes 7,629 and 1,525; [a later fix](client-bounds-added-up-to-more-than-the-budget.md) lowered those. Speed was not measured.

## Attempts to break it

An independent review filled both ports with unfinished handshakes, heads, bodies and frames. It found that
[an HTTP connection keeps more than was allowed for](busy-http-connections-passed-the-budget.md), and that
[a dozen tokens could fill the smaller port](a-dozen-tokens-filled-a-port.md).
