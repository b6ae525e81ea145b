# A repeated forced restore hides why it failed

The test `a_forced_restore_whose_layers_are_removed_while_it_runs…` showed this bug twice in about 300 runs.

If the first attempt of a forced restore ends in doubt, and its job fails, the repeat is told that the index
has changed, and not that the source is `corrupt`. The job's own attach has changed the ETag. `earlier_job`
in the controller matches only jobs that run or have succeeded, so the repeat never learns the outcome.

A repeat that would be refused now gets the final failure of the name's last job, if that job had the same request
and ETag. The test is `the_repeat_of_a_forced_restore_that_has_failed_is_told_the_cause`. Why the first attempt
ended in doubt is unknown.
