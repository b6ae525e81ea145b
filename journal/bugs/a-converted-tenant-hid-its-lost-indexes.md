# A converted tenant hid the loss of its indexes

## How it showed

An independent test of upgrades, by a model, found it. A converted tenant lost all its indexes,
together with the receipts. A forced restore was refused with the advice to run `init --upgrade`,
which set the tenant back to its conversion.

## The cause

An old root without an index always counted as an unfinished upgrade.

## The fix

The upgrade records its steps under `conversions/`. A name whose conversion is done and that has no
index is damaged, for servers and for the upgrade. In a bucket that an earlier version converted,
the stop marker and the label together show that.

## The test

`a_converted_name_that_loses_its_indexes_is_damaged_and_is_not_converted_again`, in the index's
`tests/upgrade/repeats.rs`.

## What it cost

Two PUTs of one byte for each converted name.
