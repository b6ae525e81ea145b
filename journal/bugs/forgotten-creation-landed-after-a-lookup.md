# A creation that the records had forgotten landed after a lookup had denied its name

## How it showed

A creation's PUT was delayed, and the controller's records were lost or set back. The next leader answered a lookup with `no_such_tenant`.
Then the PUT landed, and a later leader found the tenant.

## The cause

Only the records told a leader which names to [fence](creation-landed-after-its-name-was-denied.md). Fencing every name that is asked about would
leave a tombstone for every typo.

## The fix

This is rule D8 of [the index protocol](../../docs/index-protocol.md#deletion-and-creation). A server announces a creation in the bucket, checks that its leader still leads,
and only then sends the index. Any later leader's census therefore lists the announcement, or the index that replaced it. The name is then looked up like any other that the
records lack, and the server that looks it up fences what is announced (`remote/src/creation.rs`). The controller has not changed.

A creation that comes with the answer to a registration is now left to the leader's own call, so that there is one way to begin one.

## The test

`a_creation_that_the_records_lack_cannot_land_once_a_lookup…` in `promises/operator.rs`, on real processes. It replaces a test of the same name in the controller, whose
stand-in for the bucket had no part of a server in it. [The model](../index-model.md#deletion-and-creation) has the rule too.

## What it cost

A creation waits for one more GET, one more PUT and one more heartbeat, which is sent at once, and is followed by a deletion. Each census and each lookup of a name in the bucket takes one more listing.
Format: the keys under `creations/`. An announcement whose order was given up stays until its name is next looked up.

## Attempts to break it

An independent review saw the test fail without the announcement, and found no order of events in which a leftover announcement does more than cause a lookup. No test needed the check
of the leader, so the review added the rule to the model, which now keeps the promise through lost records, and breaks it without either half of the rule.
