# Two jobs on one page's long history kept all others waiting

## How it showed

Two tenants had a long history of one page each. While their jobs read it, a third tenant's small job got no turn.

## The cause

A turn ends only between two pages, and one that reads on is not stalled. A layer holds all of a page's versions, so a merge has no checkpoint within a page.

## The fix

A turn that has kept another job waiting for 12 s within one page takes the scheduler's one place for a slow job, beside which another job can always run.
If that place is taken, the turn is cut short as a stalled one is. Its job queues further back, and reads the page again when it has the place or is in nobody's way.

## The test

`jobs_on_one_pages_long_history_give_way_to_others`. `jobs_on_one_pages_long_history_end_and_are_exact…` guards the new mechanism (`tenant`).

## What the fix cost

While other jobs wait, jobs on such pages run one after another, and a turn that is cut short loses what it has read of the page and at most two layers.
A job whose link is so slow that it needs the same place waits for the end of that page.

## Attempts to break it

An independent review timed the jobs of `jobs_on_one_pages_long_history_end…`. One takes 466 simulated seconds alone, and all three take 1,369 s while others keep coming, so little work is repeated.
With windows of full size they take 82 s and 203 s. The test's server has [the smallest windows](compactions-took-more-than-they-counted-for.md), which is why its limit is an hour.
