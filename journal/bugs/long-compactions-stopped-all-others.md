# Two long compactions stopped every other tenant's

## How it showed

On a server of 2,000 MB, two tenants' image jobs were held at their uploads. A third tenant got no compaction at all, and its 61st append
was refused. Jobs that take hours did the same, and while the budgets were cut one job was enough.

## The cause

A job kept up to half of the memory for compaction until it ended.

## The fix

A job now holds memory in *turns*. Its output is sorted by page, so the layers that it has uploaded are a checkpoint: the next turn opens
the inputs at the first page that they do not cover. Between turns the job holds no buffer.

- After 2 s of work, a turn ends with its current layer if a waiting job ranks before it, and after 8 s with its current page. All tenants with 24 deltas or more rank equally.
- A turn that has made no progress for 12 s is cut short if any job waits, and loses two layers at most. The job then queues
  further back, twice as far with each stall in a row.
- A very slow link looks the same, so each stall doubles that job's patience. Only one job at a time may use more than 12 s of it.

A reserved place for short merges was rejected. It would take more memory, a short merge can be stuck too, and merges of a bounded size
cannot bound depth. With turns, no more jobs hold memory at once than before, except one beside the patient job while the budgets are cut.

## The test

`other_tenants_long_jobs_do_not_stop…`, `other_tenants_jobs_that_read_much…` and `other_tenants_stuck_jobs_do_not_stop…` (`tenant`). `jobs_are_exact_wherever_their_turns_end` and
`jobs_on_a_store_so_slow…` guard the new mechanism. The simulation has stuck uploads, and servers with room for two jobs.

With five jobs on a server of 500 MB, two of them stuck, the process peaked at 229 MB, and at 214 MB without the fix (one run each). In both,
two running jobs took about 80 MB, which is more than the 30 MB that they count for. The cache gives up the difference.

## What it cost

While jobs compete, each turn reads its tables and up to 24 MB of readahead again, and does not overlap its last upload with other work.
Long jobs that compete all end later than the first of them used to. A turn that is cut short leaves orphans for the sweep.
A turn cannot end within one page's history.

## Attempts to break it

An independent review found two gaps, which are closed.

- A turn's time included the opening of its inputs. With 128 inputs and 0.7 s for a request that took all of it, so competing jobs did one page in
  each turn. The time now counts from the end of the turn's first page, and a waiting job waits that much longer (`jobs_whose_inputs_take_a_whole_turn…`).
- One stall put a job eight minutes behind urgent ones. A small merge beside a long job has no merges beside itself, so one slow read held back
  its tenant's log (`one_stall_of_a_merge…`).

It found two more. [Jobs on one page's long history gave way to nobody](long-pages-kept-their-turns.md).
That a job took more than its share of a small server's memory [has been fixed](compactions-took-more-than-they-counted-for.md).

No wrong byte was found. A job's uploaded layers are safe from the sweep for any length of time, because the sweep goes by the ledger's claims and not by age
(`jobs_are_exact_through_sweeps…`). In a build that ended and cut turns at random, the simulation kept its promises, and so did real processes under store faults,
kills, moves, sweeps and rising horizons.
