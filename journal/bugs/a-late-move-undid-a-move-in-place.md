# A late migration undid one that had left the tenant in place

## How it showed

An independent test of the fixes for repeated requests, by a model, found it. A move timed out, and the operator pinned the tenant where it was. The late request then moved it.

## The cause

A move to the present owner leaves the generation, which was all that the controller compared.

## The fix

The redirect also gives a random ticket, which any accepted move of the name voids, as does a change of leader.

## The test

`a_late_migration_does_not_undo_a_later_one_that_left_the_tenant_in_place`, in `crates/tidewell/tests/promises/names/repeats.rs`.

## What it cost

The leader keeps one number for each name with a redirect that was not followed.
