# A repeated purge destroyed an earlier tenant of the name

## How it showed

An independent test of refusals and repeats, by a model, found it. A tenant was deleted, and a program created its name again. The purge of that empty newcomer was sent twice, and the first tenant could no longer be undeleted.

## The cause

The request had two meanings. On a living tenant it purged that tenant, and on a tombstone it purged everything that the name kept.

## The fix

A purge means the name's last tenant, which the tombstone still records. An earlier tenant is purged only by its incarnation. See [the design](../one-meaning-for-a-request.md).

## The test

`a_second_purge_spares_the_earlier_tenant_of_the_name` and `the_purge_of_a_deleted_tenant_spares_the_earlier_tenant_of_the_name`, in `crates/tidewell/tests/promises/names/kept_states.rs`.

## What it cost

A script that relied on the second purge must pass `--incarnation`. The control protocol has a new change, `purge`, and a head has `last_incarnation`.
