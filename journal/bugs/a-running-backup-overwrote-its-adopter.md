# A running backup overwrote the cluster that had adopted it

## How it showed

An independent test of the operator's tools, by a model, found it. A backup was paused before it
copied a new tenant. Its destination was adopted, and that tenant was created there and written. The
backup then overwrote the head and a layer.

## The cause

A run checked the label only at its start and its end. The adoption could not see the name, so the
new cluster used the same keys for it.

## The fix

A run announces each name and generation, checks the label, and only then writes. An adoption claims
the label, reads the announcements, and starts each name above them. See [fencing the
tools](../fencing-the-tools.md). A run also checks the label after its manifest, so that it reports
no success for copies that an adoption has passed over.

## The test

In the index's `tests/remote/backup/only_copy.rs`:
`a_backup_that_is_paused_at_any_point_does_not_harm_the_cluster_that_adopts_it`.

## What it cost

A PUT, a listing and a GET for each tenant whose generation has changed since the last run, and a
PUT for each name that it borrows from. The announcements stay, at one byte each.
