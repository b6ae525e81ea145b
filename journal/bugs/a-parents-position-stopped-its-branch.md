# A read at a parent's position stopped the client's use of the branch

## Who found it

An independent test of the client libraries, by a model.

## How it showed

A parent had moved twice. One read of its branch at the parent's `Position` ended in `moved`. From
then on, so did every request of that client to the branch, and its writer hung.

## The cause

The library kept the generation of a caller's position as proved, for all handles of the name. A
branch counts its own generations from 1, so its owner refused every later request. `changed_pages`
had the same mistake.

## The fix

A position's generation is a floor for that request alone. Such a read ends in `moved` at its
deadline, with a message that names the likely mistake.

The first fix refused the read as `invalid` once a later lookup had confirmed a lower generation. The
simulation's seeds 576 and 100062 then failed *RetryableRefusals*. In the first, a new owner had written
generation 2 to the index while the client's confirmed route still had generation 1. That refusal is gone.

To answer such a read was rejected. The library cannot tell a parent's position from one of an
unrelated tenant.

## The test

`another_tenants_position_is_refused_and_stops_no_other_request` (`tidewell-client`, `scripted`).

## What it cost

A read that fails no longer tells the client's other requests of its position's generation. They
learn it from the next route or answer.
