# An adoption succeeded, and the cluster was empty

## Who found it

An independent test of the operator's tools, by a model.

## How it showed

A ruined bucket was emptied but for `eras/`, and a backup was copied in. The adoption exited with 0, and every
tenant was `no_such_tenant`.

## The cause

The record of eras made the prefix count as a cluster's bucket. That cluster's era had no head, so the
adoption continued nothing.

## The fix

The adoption refuses a bucket that has indexes or a manifest's tenants, but no name key and no head in its
last era. It cannot tell this from a cluster without any name over which a backup was copied, and refuses that
too. Such a cluster has nothing to lose. Two tests adopted one, and now give it an unrelated name.

## The test

In the index's `tests/remote/backup/only_copy/relabelling.rs`:
`a_backup_is_not_adopted_as_an_empty_cluster_in_a_prefix_that_has_kept_its_eras`.

## What it cost

One listing for each adoption of a cluster's bucket.
