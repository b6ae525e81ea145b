# An append overtook an entry in parts that had failed

## Who found it

An independent test of the client libraries, by a model, gave it as a lead. The test below
reproduced it.

## How it showed

An `append` of LSN 2 waited behind `append_in_parts` of LSN 1, which was then refused. The writer
took LSN 2 at once. So the log would have lacked LSN 1 for good, although the manual says to repeat
that call.

## The cause

The writer let the waiting appends go whenever the call ended, with success or not.

## The fix

An append that has waited through such a call takes nothing and is `invalid`, unless the last such
call succeeded. The code is not `overloaded`, since a program would retry that, and overtake after
all. Appends that begin after the failure are taken, so that a program can still give the entry up.

## The test

`an_append_that_waits_behind_an_entry_in_parts_does_not_overtake_it_when_it_fails`
(`tidewell-client`, `scripted`).

## What it cost

Each append takes one more uncontended lock, twice.
