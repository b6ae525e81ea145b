# A move back to a former owner passed an owner that the records did not know

## Who found it

An independent test of the controller's verdicts and moves, by a model.

## How it showed

Restored records named a former owner of a tenant, and lacked the server that owned it now. That server
registered late. An unforced migration to the former owner succeeded meanwhile, and acknowledged WAL
was lost.

## The cause

[An earlier fix](old-records-let-a-move-skip-its-flush.md) let a move be taken back once every known
server had registered, which proves nothing if the records are old. It also trusted a refusal for lack of
room that came from those records.

## The fix

Both guesses are gone. The target reads the tenant's head, and the move replaces an attach that rests on a
record only if the head has a lower generation than that attach.

## The test

`a_move_on_record_is_taken_back_only_if_the_bucket_shows_no_later_owner` (controller).

## What it cost

Such a move reads one index more.

## What remains

A new leader waits 3 s for unknown owners to register. One that is silent for longer is replaced as in
any failover, with or without a migration, and loses the WAL that was not durable. The script that found
this bug delayed the owner by just over 3 s, so it still sees that loss. With a delay of 2 s it shows the
bug before the fix, and no loss after it.
