# Saving usage stopped at the first tenant that failed

## Who found it

An independent test of the operator's tools, by a model.

## How it showed

If one tenant could not save its counters, `tenant usage --save` printed no usage and abandoned the
remaining saves.

## The cause

The saves were collected by a combinator that returns at the first error.

## The fix

The command tries every tenant and prints the list. It then fails with the number of failures and
the first of them.

## The test

`a_tenant_that_cannot_save_its_usage_holds_up_no_other` (`promises`).

## What it cost

During an outage of the store, the command takes one timeout for each 32 tenants that have been
used.
