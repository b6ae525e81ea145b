# A repeated forced restore hides why it failed

The test `a_forced_restore_whose_layers_are_removed_while_it_runs…` showed this bug twice in about 300 runs.
It is open.

If the first attempt of a forced restore ends in doubt, and its job fails, the repeat is told that the index
has changed, and not that the source is `corrupt`. The job's own attach has changed the ETag. `earlier_job`
in the controller matches only jobs that run or have succeeded, so the repeat never learns the outcome.

Why the first attempt ended in doubt is unknown. No fix has been tried, and no test shows it every time.
