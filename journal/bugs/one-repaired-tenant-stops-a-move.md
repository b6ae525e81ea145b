# One repaired tenant stops the move of a restored cluster

## Who found it

An independent test of the fixes to adoptions, tokens and SQLite, by a model.

## How it showed

Only a newer tenant's indexes were put back from a backup. `init --adopt` then refused a copy of the
bucket as a mixture. This began with `67d71686`.

## The cause

`is_fit_to_keep` takes a copied head without an entry in the manifest for a purged parent's. This
comes from reading.

## The fix

None has been tried yet. Copying the whole backup back avoids it.

## The test

`cluster_with_one_repaired_tenant_cannot_be_moved.py`, expected to fail.

## What it cost

Nothing yet.
