# Purged pages stay in a branch's layers

## Who found it

An independent test of branches, by a model.

## How it showed

If a branch point lies inside a layer, the parent's later pages in that layer outlast its purge.

## The cause

A sweep spares a borrowed layer whole. The branch's owner would have to rewrite it.

## The fix

The branch's owner merges that one sorted run with nothing else, which leaves out all that lies above the branch point. The parent's
next purge then finds the layer unused. Only the last of these was built.

| When to rewrite | Verdict |
|---|---|
| As soon as the branch is made | A merged run can have gigabytes, and most branches are gone long before their parent. |
| When the parent's purge asks for it | The leader would have to carry that order to every descendant's owner, and repeat it after a failover. |
| **When the branch finds its lender gone** | It reads the lender's head every 30 to 60 minutes. A branch at the end of its parent's WAL has no such run, and never looks. |

## The tests

`a_branch_lets_go_of_its_parents_later_entries_once_the_parent_is_purged` in the engine, and `purged_pages_stay_for_a_branch.py`.
