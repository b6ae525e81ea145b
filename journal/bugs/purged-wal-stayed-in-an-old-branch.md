# A purged parent's later WAL stayed in a branch of 0.2.0

## Who found it

An independent test of the operator's tools, by a model.

## How it showed

Version 0.2.0 made a branch inside a layer. After the upgrade and the parent's purge, neither `tenant compact`
nor a sweep removed the parent's later page.

## The cause

The rewrite went by the index's list of branch points, which 0.2.0 never wrote, and which the horizon
shortens.

## The fix

It also takes the branch's own point if the tenant is that old or the horizon has passed the point, and each
position at which one ancestor's WAL follows another's. Taking the end of every lender's WAL would have been
simpler, but each rewrite would have made the next sorted run a candidate.

A branch that is restored from a backup owns a whole copy of the layer. That copy still goes only with
ordinary compaction.

## The test

`cli/upgrade/numbered::a_branch_of_0_2_0_lets_go_of_the_layer_that_holds_its_purged_parents_later_wal`.

## What it cost

Such a branch reads its lender's index once or twice an hour, and may copy one sorted run needlessly once the
lender is gone.
