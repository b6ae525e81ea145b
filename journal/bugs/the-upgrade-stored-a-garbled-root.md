# The upgrade replaced a sound root with a garbled copy

## How it showed

An independent test of the operator's tools, by a model, found it. On a store that reports no
CRC-32C, a proxy flipped the same bit in three replies. The only copy of the root was overwritten
with those bytes.

## The cause

Without the store's checksum, equal bad replies count as the object's bytes. The upgrade then froze
what had arrived.

## The fix

An unreadable root is overwritten only if the store's checksum confirms the bytes. Otherwise it
stays in place, the name is marked as damaged, and the next run reads the root again.

## The test

`a_root_that_keeps_arriving_garbled_is_not_replaced_by_what_arrived`, in the index's
`tests/upgrade/roots.rs`.

## What it cost

One HEAD for each unreadable root.
