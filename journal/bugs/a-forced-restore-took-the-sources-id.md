# A forced restore gave a tenant another cluster's id

## Who found it

An independent test of earlier leads, by a model.

## How it showed

Staging's newest index was damaged, and the tenant was restored by force from production's backup. It got
production's id, so a token that was then issued for staging appended to production.

## The cause

A restore kept the id only of a live index, and a forced attach leaves a damaged one.

## The fix

The restore reads the newest undamaged index, and keeps its tenant. Two cases need more. Lost indexes may have
given the name to another tenant, so a later index of this cluster's own history overrules that one. And if no
index shows a tenant, the restore takes the source's id only if the source is known to be this cluster's, by
its era or its ancestry. Otherwise it draws a new id.

## The test

The three tests in the index's `tests/remote/backup/only_copy/ids.rs`, which damage or lose the head, the
chunks and all indexes.

## What it cost

No request, since a forced change already read that index. A tenant of a cluster with plain keys that has lost
all its indexes gets a new id even from its own backup, and needs new tokens.
