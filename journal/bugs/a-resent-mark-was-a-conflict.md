# After a failover, the flush of an acknowledged append was a `conflict`

## Who found it

An independent test of the client libraries, by a model.

## How it showed

Three appends were acknowledged, the owner was killed, and the writer resent and saved them.
`Tenant::save` of the first two marks gave `conflict`.

## The cause

The writer joined the appends when it resent them, and a server remembers only the ends of the
appends that it gets.

## The fix

A resend keeps the ends of the last 32 acknowledged appends, which are all that a server remembers
once they are durable. Sent one by one, they would take 32 round trips, so the writer pipelines up
to 256 KiB of them. A server usually executes such short appends in order. If it does not, the later
ones are refused and sent again.

A server that remembers the mark of every entry was rejected, since one append can have millions of
entries.

## The test

`a_resend_keeps_the_ends_of_the_last_32_appends_and_takes_one_round_trip` (`tidewell-client`,
`scripted`). Three older tests expected one joined append, and now expect the same WAL in two.

## What it cost

A resend takes up to 32 more requests. The last 32 appends take a round trip for each 256 KiB, and
WAL that was never acknowledged takes one more.
