# Changed pages needed a controller

An independent test of the fixes to leases and receipts, by a model, found this.

## How it showed

A replica waited for changed pages above a bare LSN, and the controller died. The next append made
the call fail as `unavailable`, although the entry soon became durable.

## The cause

[An earlier fix](the-library-showed-a-replaced-owners-wal.md) demanded a controller's confirmation of
every undurable answer. An ingest wakes a waiting replica, so nearly every answer is undurable.

## The fix

Changed pages make the same route check as other calls, which is skipped while no controller answers.
Waiting for durability instead would still have failed calls that used to work.

The check had a second fault. A deadline below one second ended it before it could count a frozen
controller as down, so every such call took its whole deadline. The background probe now finishes
that check.

The test of both is `undurable_wal_is_reported_while_the_controller_is_frozen`.

## The cost

While a client reached no controller, changed pages could show the WAL of a replaced owner whose clocks
all stopped. [A head check](the-library-showed-a-replaced-owners-wal.md#without-controllers) has since replaced the skipped check.
