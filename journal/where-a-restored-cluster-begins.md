# Where a restored cluster's names begin

## The problem

An adoption started each name that its backup knew above the former cluster. Every other name began at
index 1 in both clusters. An independent test [copied a later backup over the bucket](bugs/a-later-backup-brings-tenants-into-a-restored-cluster.md),
which overwrote a new tenant's indexes, and made a former tenant appear.

## The options

None was timed, since they differ in safety.

| Option | Verdict |
|---|---|
| Number a name's first index by its own generation | Rivals then compete for different keys. A delayed first attach lands above a live tenant, and hides it. |
| Write index 1, and then jump as a forced attach does | An earlier version would follow index 1 with index 2 during a rolling upgrade. The former cluster's tenants still appear. |
| Ignore heads below the label's floor | A moved cluster has a floor too, with sound heads below it. |
| Ignore heads that have no name key | The first attach writes that key, and a bucket may have lost its name keys. |
| Put the first generation in the label | Chosen. |

## Why it is safe

All servers of a cluster use one first number, because it changes only together with the cluster's id.
So the protocol is the one that the models check, with each new name's numbers shifted by a constant.
The label has format 3, which keeps out the versions that would begin at 1. No label of a running
cluster changes, so a rolling upgrade is not affected.

Reading the label records the generation in the process's `Store`. The two functions that list a name's
head and its newest object apply it, so servers, backups, scrubs and moves agree.

## What remains

A cluster that an earlier version restored already has names that begin at 1, and indexes cannot be
renumbered, since they hold inline layers that branches name by key. A cluster whose label was lost or
damaged no longer knows its first generation. Backing such a cluster up and adopting that backup
protects it.

[Eras](eras.md) have since replaced this design.
