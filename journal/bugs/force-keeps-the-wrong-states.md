# A forced deletion kept or gave up the wrong states

## Who found it

An independent test of administrative requests, by a model.

## How it showed

The first of two deleted tenants was undeleted, the head was damaged, and the name was purged by
force. The purged tenant could still be undeleted, and the other one was gone. Likewise, if the
index of a purge by incarnation is damaged, a forced deletion keeps the purged tenant again. A
third route turned up with the fix: if the index of a creation was damaged, force destroyed the name's
previous tenant.

## The cause

`salvage_kept_states` goes by the newest sound index. That is an attach index, which does not say
which change followed it.

## The fix

A change that alters which states force would spare is committed twice before it is reported. The
newest two indexes are always kept, so the one below a damaged head knows of every confirmed change.
See [the design](../exact-purges.md).

## The test

The three tests with `although_the_index_of` in their names, in
`crates/tidewell/tests/promises/names/kept_states.rs`.

## What it cost

Such a change takes one more PUT in series. Only a name that keeps an earlier tenant has them. If
both copies are lost, force still goes by the index before the change.
