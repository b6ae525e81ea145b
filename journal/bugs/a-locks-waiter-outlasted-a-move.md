# A lock's waiter did not hear of a move

## Who found it

An independent test of tokens, limits and budgets, by a model.

## How it showed

A tenant was migrated while a writer waited for its write lock. `moved` came 29 s after the lock had
become free.

## The cause

`Tenant::lock` checked only after its wait that the attachment was alive.

## The fix

The wait ends with the attachment.

## The test

`a_writer_that_waits_for_the_lock_hears_at_once_that_the_tenant_has_left` (`tidewell-engine`,
`tenant`).

## What it cost

Nothing.
