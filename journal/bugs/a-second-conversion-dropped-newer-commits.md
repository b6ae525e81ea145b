# A second conversion dropped newer commits

## How it showed

An independent test of upgrades, by a model, found it. After a conversion, the operator copied the
old bucket back over it and ran the first version again. A later conversion reported nothing, and
served the tenant as of the first one.

## The cause

A name with an index counted as up to date, whatever its old root said.

## The fix

The upgrade compares the old root with the index of the last conversion. If the root is ahead, it is
converted again. If the new version has changed the tenant too, the name is listed and marked as
damaged, and a forced restore chooses a history.

## The test

The first two tests in the index's `tests/upgrade/repeats.rs`.

## What it cost

A repeated upgrade reads each name's head and key, and the attach indexes of each converted name.
