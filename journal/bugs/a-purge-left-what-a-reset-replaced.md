# A purge left the states that resets had replaced

## Who found it

Two independent tests, of the operator's tools and of the manual, by models.

## How it showed

A branch was reset, and then purged together with its parent. An undelete brought back the same id with the
parent's pages.

## The cause

A purge dropped the kept states of one namespace, and a reset begins a new one. A forced deletion chose in the
same way.

## The fix

They go by the tenant's id (`change/purge.rs`). The list of kept states has no ids, so the purge reads one
index of each other namespace. A new field would have been cheaper, but would have missed the states that are
already kept. If no index of a namespace can be read, its states stay until they expire.

## The test

In the index's `tests/remote/branches/resets.rs`:
`a_purge_gives_up_the_states_that_resets_replaced_and_spares_an_earlier_tenant` and
`the_purge_of_a_replaced_state_takes_the_earlier_ones_and_spares_the_later`.

## What it cost

One GET for each other namespace that the name keeps, several at a time. A name that keeps none pays nothing.
