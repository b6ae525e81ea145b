# The lists omitted a tenant that was being restored

## Who found it

An independent test of the operator's tools, by a model.

## How it showed

While a restore copied layers from a backup, `/v1/tenants` and `/v1/usage` succeeded without the
tenant. They also omitted a tenant with a damaged head once the controller's records were lost.

## The cause

The lists took the names that have a route for all tenants. A name has no route while a change is
attached or committed, or while its head is unknown.

## The fix

Under [the rule for lists](../incomplete-lists.md), a name is listed as it was until its change is
committed, and an unknown name is reported as `unavailable`.

## The test

`a_tenant_is_listed_while_it_is_restored` and `a_damaged_tenant_is_named_and_hides_no_other`
(`promises`).

## What it cost

The leader keeps the earlier content of each name that is being changed.
