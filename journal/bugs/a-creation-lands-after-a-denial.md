# A creation that timed out landed after a denial

## How it showed

An independent test of the fixes for repeated requests, by a model, found it. A creation was delayed in the network, and its command timed out. A purge of the name got `no_such_tenant`. The creation then arrived, and made an empty tenant.

## The cause

A denial writes nothing, so the name keeps the version that the creation names.

## The fix

A creation or a branch needs [a ticket](../tickets.md), which a denial of the name voids.

## The test

The first two in `crates/tidewell/tests/promises/names/late_requests.rs`.

## What it cost

A plain `PUT` of a new name takes one redirect. The client library gets its ticket with the version, and takes none.
