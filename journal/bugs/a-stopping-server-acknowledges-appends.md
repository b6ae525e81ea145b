# A stopping server acknowledged appends and dropped them

## How it showed

It was found by an independent test of SQLite applications, by a model. The known issues stated it
too. A commit that was made during the last flush after `SIGTERM` was lost in 16 of 20 restarts, if
another connection wrote next. The server exited with 0.

## The cause

The stop flushed what each tenant had at that moment, while the ports went on taking appends.

## The fix

`Host::shut_down` makes each tenant's last flush, holds appends until the end, and lets no further
attachment open. See [the design](../planned-changes.md).

## The test

`a_server_that_shuts_down_acknowledges_nothing_after_its_last_flush` (engine), and the simulation's
`--orderly` seeds.

## What it cost

Writers wait from the signal on, and no longer from the exit.
