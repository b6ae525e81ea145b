# A damaged index was `unavailable` through a controller without records

## How it showed

After the records were lost, a tenant whose index could not be read stayed `undecided` for ever. Clients retried until
their deadline, and were never told `corrupt`.

## The cause

The controller knew why its inspection failed, but gave that reason only to a deletion.

## The fix

A request that has waited in vain for such a name is refused as `corrupt`. The name's entry in the answer to `POST
/v1/routes` carries the damage, and the library returns it as `corrupt`.

## The test

`operator::a_damaged_index_is_corrupt_through_a_controller_that_has_lost_its_records`, on real processes.

## What it cost

An `undecided` entry has a new optional field, `corrupt`. A client that ignores it retries as before.

## Attempts to break it

An independent review erased the records and the cache, with four indexes that were garbage, empty, cut short, and wrong in
one bit. Each was `corrupt` to an HTTP read, to `tidewell get` and to a creation, while a sound tenant was served. All four
were served again once their indexes were put back.
