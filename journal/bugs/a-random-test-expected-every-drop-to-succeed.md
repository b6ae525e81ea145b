# A random test expected every drop to succeed

## Who found it

A run of the whole test suite.

## How it showed

`every_read_agrees_while_the_store_fails_and_there_is_no_disk` failed, because an append was
answered `unavailable`.

## The cause

The test draws new histories at each run. A drop reads the tables of stored layers, and a read gives
up after four faults in a row. That answer is documented, and the test allowed it for reads, lists
and compactions, but not for drops.

## The fix

Only where faults are injected, the test now allows it, and requires that such a refusal names a failed read and leaves the log unchanged, and that
the same append then succeeds.

## The test

The same.

## What it cost

Nothing. The product was not at fault.
