# Cuts passed the limit after a restart

## Who found it

An independent test of [an earlier fix](cuts-multiplied-a-limited-tenant.md), by a model.

## How it showed

After a restart or a move, a tenant with a limit of 10 MB stored 21.3 MB of deltas.

## The cause

A new owner takes whatever log its predecessor may have acknowledged, even if the tenant is full.
Cuts were measured against that end too.

## The fix

Cuts are measured against the room that the tenant's size leaves.

## The test

`cuts_get_none_of_the_room_that_is_kept_for_an_earlier_owners_log` (`tidewell-engine`, `tenant`).

## What it cost

Nothing. The log itself [can still pass the limit](a-moved-tenant-is-not-full-at-its-limit.md).
