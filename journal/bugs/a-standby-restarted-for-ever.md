# A standby restarted for ever

A design review by a model found this.

## How it showed

A standby that could not replay a `CREATE TABLESPACE` restarted 24 times in 8 s, and never ended. One with
`hot_standby=off` never printed `ready`.

## The cause

A postmaster exits with 1 both after a backend's crash and after a failed replay. The second standby's status is
`standby`, for which the command did not look.

## The fix

A standby that fails three times in a row, each within 10 s of `ready`, ends the command. Only PostgreSQL's log, which
may go elsewhere, would tell the two causes apart. Both statuses count as ready.

The test is `a_standby_whose_replay_keeps_failing_ends_and_one_without_reads_is_announced`.

## The cost

Three quick crashes of a standby's backends end the command too.
