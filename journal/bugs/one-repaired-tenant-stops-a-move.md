# One repaired tenant stops the move of a restored cluster

## Who found it

An independent test of the fixes to adoptions, tokens and SQLite, by a model.

## How it showed

Only a newer tenant's indexes were put back from a backup. `init --adopt` then refused a copy of the
bucket as a mixture. This began with `67d71686`.

## The cause

The adoption took a copied head without an entry in the manifest for a purged parent's. But that
manifest belonged to the backup from which the cluster had been restored, and said nothing of later
tenants.

## The fix

The manifest judges only heads that a run of its own backup has announced or recorded. Any other copied
head need only be whole. For a manifest from before announcements, a head's generation must be above
the time of the run.

## The test

In the index's `tests/remote/backup/only_copy/provenance.rs`:
`a_restored_cluster_can_be_moved_after_a_new_tenant_was_repaired_from_another_backup`.

## What it cost

One listing in such an adoption.
