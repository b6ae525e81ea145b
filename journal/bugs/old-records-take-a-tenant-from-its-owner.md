# Restored records took tenants from their living owners

## How it showed

It was found by an independent test of the controller, by a model. After etcd was restored to before
a migration, the tenant went back to its former server, and its ingested LSN fell from 20 to 10. The
owner had only registered half a second later than that server.

## The cause

The attach on the former server was `Superseded`, which proves the record old. The leader
nevertheless attached again, above the living owner.

## The fix

The name becomes `Unknown`, and waits for its owner's claim. An owner that has not registered within
`--silence-ms` of the start of the term counts as failed. See [the design](../planned-changes.md).

## The test

`an_old_record_does_not_take_a_tenant_from_an_owner_that_registers_late` (controller).

## What it cost

If that owner is dead, the tenant is attached up to 3 s later.
