# A smaller successor refused acknowledged log

This is partly open.

## Who found it

An independent test of scrubs, usage and limits, by a model. The known issues had listed it from
reading.

## How it showed

After a failover to a server with a lower `--max-undurable-mb`, 11 of 36 acknowledged appends were
`full`.

## The cause

The index promised all of the tenant's room, and the new owner cut that down to its own setting, as
if its predecessor had had the same.

## The fix

An owner now cuts the promise down to its own setting when it records it, and its successor honours
that.

Earlier versions' indexes still promise all the room, and cannot be told apart. So a successor
believes no more than the higher of its own setting and the default of 3.9 GB. Log can therefore
still be refused if the predecessor held more than both. It can also be refused if the predecessor's
room was in no promise, because its last commit made that room, and a compaction uses it up before
the resend. Both need the owner's setting in the index.

## The test

`a_successor_that_may_hold_less_undurable_log_takes_all_that_was_acknowledged` (`tidewell-engine`,
`tenant`).

## What it cost

A tenant that moves to a smaller server can pass its limit by as much as on an equal one.
