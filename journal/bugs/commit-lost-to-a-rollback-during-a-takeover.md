# A commit was lost to a rollback during a takeover

## How it showed

An owner committed, the index was put back, and a successor attached before the commit's [floor marker](rollback-unnoticed-without-floors.md) had landed. The owner's lease still lasted, so it
reported the log durable, and the successor served without it. The same happened if the index was put back just after the takeover, and the old owner committed then.

## The cause

The successor listed the markers once, and nothing kept the old owner from adding one afterwards.

## The fix

The two now compete for one key ([rule F5](../numbered-indexes.md#the-problem)). A marker is written only if its key is free, and the successor writes a *seal* under the key of its predecessor's next marker before it
lists. If the marker wins, the listing shows the rollback. If the seal wins, the old owner is fenced and reports nothing. Without a rollback that key is never needed, since its commit cannot land.
An attach may die between its PUT and its seal, so an attach that finds an unmarked root of a new generation seals after the newest marker first.

| Also considered | Why not |
|---|---|
| The owner checks for a successor after every commit. | It takes a fourth round trip for each flush, and a listing costs as much as the marker. |
| The successor lists the markers again after its wait for the old lease. | It could neither open nor commit until the store answered again, and a second takeover within the lease would hide the marker, whose sequence number is then below the root's. |

## The test

`a_rollback_in_the_midst_of_a_commit…` in `tenant/tests/tenant/leases.rs`. In `remote/tests/remote/rollback.rs`, `a_commit_whose_marker_is_late…` crashes two attaches in a row at every request,
and `a_commit_on_a_root_that_is_put_back…`, `of_two_attaches_that_replace…` and `a_marker_that_lands_after_an_accepted…` have the other orders.

## What it cost

- A commit takes no more requests. A marker whose PUT had to be repeated takes a GET.
- An attach of an existing tenant takes one more PUT, and five round trips in place of four. After an attach that died half way, the next takes three more.
- Format: a seal is an object under `floors/` that is longer than one byte. It stays until a sweep after the next write of the index.

## Attempts to break it

An independent review found three gaps, which are closed and have tests in `remote/tests/remote/seals.rs`. An attach whose first PUT landed late, on a root that had been put back, sealed after the root of its *last*
proposal, and so a confirmed commit could still be lost (`an_attach_whose_earlier_proposal…`). And a sweep of an idle tenant removed the seal, so that a paused owner's marker could land after all and make the tenant
`corrupt`, although nothing confirmed was missing (`a_marker_that_lands_after_a_sweep…`). Random races of attaches, crashes, late writes, sweeps, deletions and a rollback (`no_race_of_attaches…`) found a third:
an attach went on although it had met a later attach's seal, so that both succeeded on one root and only the lease kept them apart. It is now superseded (`an_attach_that_lands_on_a_root…`).
A second review ran 39,000 further seeds of each of the two races, and found no lost commit and no false alarm.
