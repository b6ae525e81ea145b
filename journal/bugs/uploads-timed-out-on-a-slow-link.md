# On a very slow link, uploads timed out for ever

## How it showed

It was found by reading, and then shown with a store that needs 1,000 s for 8 MiB, as when 128 parts share 1 MB/s.

## The cause

A request's deadline doubled after each timeout, but only four times, which gave a part 99 s at most.

## The fix

The share of the deadline that is for the request's bytes goes on doubling. The fixed share still stops at 16 times.

## The test

`an_upload_ends_however_slow_the_link_is` (`remote`).

## What it cost

After five timeouts in a row, a large request that vanishes is waited for longer before it is sent again.

## Attempts to break it

An independent review flushed 1.15 MB to an emulator that gave each request 20 KB/s. The upload timed out six times, ended
after 189 s, and was read back.

With 20 KB/s for the whole link, it had not ended after ten minutes. That was [another bug](a-slow-proxy-cut-uploads-off.md).
