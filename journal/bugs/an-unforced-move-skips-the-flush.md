# A migration or drain without force skipped the flush

## How it showed

It was found by an independent test of the controller, by a model. While the controller could not
call the owner for 6.5 s, a migration succeeded, and the ingested LSN fell from 20 to 10.

## The cause

An owner that was out of touch was treated as if the move were forced.

## The fix

`Placement::admit_move` demands that the very attachment which is replaced has confirmed its flush.
Only force, and the removal of a silent server, pass without. See [the
design](../planned-changes.md).

## The test

`a_frozen_owner_fails_an_unforced_move_but_not_its_own_removal` (controller). It replaces a test
that demanded the old behaviour.

## What it cost

A migration or drain away from a frozen server waits for the failover.
