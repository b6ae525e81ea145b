# Resets, expiry, and a name that is used again and again

A trial as a platform engineer, by a model, found that a branch could not follow its parent. Deleting and branching again made
the branch's tokens void, and the 65th such deletion in a week was refused. Only the chosen options were built.

## Resets

A sweep may delete a layer that no descendant names, because [a tenant gains foreign layers only in its first
commit](../docs/index-protocol.md#branches). A reset gives an existing tenant new foreign layers.

| Option | Verdict |
|---|---|
| Restore the branch to its branch point | It needs nothing new, but it does not bring the parent's later commits. |
| Copy the parent's layers, as a restore from a backup does | It takes as long as the tenant is large, stores it again, and needs a pin. |
| Borrow again in the same namespace | A sweep's late verdict that the branch borrows nothing could drop the new loan. The rules and their model would change. |
| Delete, and then branch with the old id | The name has no tenant in between, and a SQLite connection would create an empty one. |
| **Delete and branch in one commit, with a new namespace and the old id** | A walk sees a pending head, and then a new tenant beside a retired one, as after the two operations. The model's scenario in which a name is branched twice covers that. |

The price is that the replaced state is another namespace. So it comes back by an undelete and not by `--undo`, the usage starts from 0,
and the branch's own branches must name their parent to be reset.

## Expiry

The controller's records can be lost, so the time is a setting in the index. The owner already walks its tenants for each report of load, and
adds those that are due, with their versions. The leader then begins the deletion that an operator would have asked for. So there is no new timer,
and an extension of the expiry that comes first wins by its version. The leader could instead have asked every server for every tenant's
expiry, which is a list of the whole cluster each time.

## 1,000 states

Each deleted state of a name is listed in every later index, for about 25 bytes, and each sweep reads its root. To drop the oldest would
break the grace period, and a second list in another object would be a new thing to fence. So the bound only rose, to that of a parent's
borrowers, since each kept state of a branch is one of those. It allows a reset every ten minutes. A tombstone's record in etcd can now have 80 KB, so
transactions are divided by bytes, which also replaced the special size for revocations.
