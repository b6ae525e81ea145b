# A forced deletion destroyed an earlier tenant of the name

## How it showed

An independent test of the answers to administrative requests, by a model, found it. One chunk of a newcomer's index was damaged, and the newcomer was deleted by force. The sound, earlier tenant of the name was gone within seconds.

## The cause

A forced change gave up every retired index, because lost indexes might have expired them.

## The fix

It keeps the earlier tenants' states that the newest undamaged index lists, if all their objects are there and their parent still lends to them. See [the design](../one-meaning-for-a-request.md).

## The test

`a_forced_deletion_spares_the_earlier_tenant_of_the_name`, in `crates/tidewell/tests/promises/names/kept_states.rs`. The test before it covers a state whose objects are lost.

## What it cost

A forced change lists the name's objects once for each kept state. If the lost history had purged a state and its DELETEs are still in flight, that state can be kept and later be `corrupt`.
