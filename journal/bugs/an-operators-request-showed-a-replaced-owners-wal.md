# An operator's request showed a replaced owner's WAL

An independent reading of the fixes to leases and receipts, by a model, suggested this.

## How it showed

Calls such as `evict` and `raise_horizon` could return the state of a replaced owner, with the end of WAL
that it had taken since.

## The cause

Only `state` checked the route, although many calls return the same `TenantState`.

## The fix

Every state that an owner returns is checked. The test is
`no_answer_to_an_operators_request_has_the_wal_that_a_replaced_owner_took`.

## The cost

Such a call makes one lookup if its answer shows new undurable WAL.
