# Each attempt at a pin made another pin

## Who found it

An independent test of the client libraries, by a model, gave it as a lead. The test below
reproduced it.

## How it showed

One call of `Tenant::pin` whose answer was lost left two pins. Nobody knew of the first, so it kept
its layers for a day. Eight such attempts would push out the pin of a running backup.

## The cause

The library repeats the request, and the owner could not tell a repeat from a new call.

## The fix

The call names a random number, and the owner
remembers the number of each pin for as long as that pin lasts. The number is not stored, so a repeat that
reaches another owner still makes a pin. That takes a change of owner for each spare pin.

Not to repeat the request was rejected, since a backup could then not pin during a failover. To share
a recent pin among all callers would let one backup end another's.

## The test

`a_pin_whose_answer_is_lost_is_made_once` (`tidewell`, `promises`).
