# Saved usage fell at an undelete

## How it showed

An independent test of recorded runs under faults, by a model, found it. A tenant was restored, used and deleted. The undelete of its state from before the restore set its saved counts back.

## The cause

The undelete took the usage of the index that it brought back.

## The fix

It takes the tenant's newest usage: the tombstone's, or else that of the tenant's newest kept state.

## The test

`saved_usage_does_not_fall_when_an_earlier_state_is_undeleted`, in `crates/tidewell/tests/promises/names/kept_states.rs`.

## What it cost

One more GET, if the name has had another tenant since and the state is not its tenant's newest.
