# Merges kept a busy tenant from its images

## How it showed

`scripts/check-recovery surge busy-cores` offers half of the peak's load before and after the disturbance. The server answered
it beforehand on 6.5 of its 16 cores. Fifty seconds afterwards it still failed 18% to 27% of the same reads, with 6 cores idle.
The reads that failed waited for the log of the one or two busiest tenants, whose appends compaction was slowing.

## The cause

A log of every turn showed that the busiest tenant got no images for over a minute. It spent that time in merges, which
write all that they read and fetch pages for their cuts. One merge of 473 MB took 30 s, where images of 763 MB had taken 10 s.

1. The next job was planned only when every merge beside the last one had ended, and such a merge could be of any size.
2. A long job waits for cheap merges while the top has 24 deltas or more. A writer with a backlog fills whatever room a merge
   makes, so the top never got that shallow. The images grew larger meanwhile, which made still more merges count as cheap.

The first cause led to the second. Both came with [the fix for long jobs](a-long-compaction-held-its-own-tenant.md).

## The fix

A merge that outlasts its job is abandoned as soon as images are due that would cover it, unless it has begun to commit.
The merges that go before a long job may together read a quarter of what that job does.

## The tests

`images_that_are_due_do_not_wait_for_a_merge_that_they_would_cover` (`tenant`), and
`merges_of_a_top_that_stays_deep_do_not_put_its_images_off_for_long`, in the planner's tests. The first form of the fix planned an abandoned
merge again at once, without ever yielding. Three of the 160 seeds of the suite's simulation caught that.

## What remains

With this fix and [those for a small server](a-small-server-stayed-collapsed.md), `surge.toml`, `busy-cores.toml` and `busy-disk.toml` recovered in one run each.
`disk.toml` and `store-down.toml` [did not](../measurements-before-tails.md#recovery-from-overloads), and `known-issues/stays_behind.py` shows that. Nothing has been tried for those two yet.

## What it cost

An abandoned merge has worked for nothing, and leaves orphans for the sweep. A tenant whose deltas are most of a long job
can be slowed for the length of that job. One that is still over the limit of 60 deltas when the job begins stays held until it ends.

## Attempts to break it

An independent review found that the limit on merges could get a tenant held, and not only slowed. Of 58 large deltas, over 50 were left under the long job, and too few fitted above them to be merged.
A writer of one page every 5 s was then held for 456 simulated seconds, which it was not without the limit. A long job now takes only the oldest 48 deltas of a top of up to 60,
so that a merge beside it is always found (`a_tenant_that_is_nearly_held_when_its_long_job_begins…`).
Neither that nor the limit applies to a tenant that has taken no log since compaction began to run. It is merged until it is shallow, as before, and then gets images at its tip (`a_writer_that_comes_late…`).
What those further merges cost a writer with a backlog has not been measured.

It also mixed abandoned merges, late cuts, refused layers and held uploads at random (`compaction_comes_to_rest_and_leaves_no_orphan…`). Every answer was exact, and compaction came to rest.
In 14 runs that went on for 50 simulated hours, the tenants' own sweeps removed every orphan.

Another review ran 24 more seeds of that test, and a trickle of log above 47 to 130 deltas. Compaction came to rest each time, and no append was held for more than 69 simulated seconds.
