# Purged pages stay in a branch's layers

## Who found it

An independent test of branches, by a model.

## How it showed

If a branch point lies inside a layer, the parent's later pages in that layer outlast its purge.

## The cause

A sweep spares a borrowed layer whole. The branch's owner would have to rewrite it.

## The fix

None has been tried yet.

## The test

`purged_pages_stay_for_a_branch.py`, among the known issues.
