# Flags overrode a copy's preparation

An independent test of the connectors, by a model, found this.

## How it showed

Copies were started with their original's flags. With `-c restore_command`, a restore replayed the archive past its LSN,
and lost the rows that it was made for. With `-c archive_mode=on`, the past archived a segment under the original's
name. With `-c hot_standby=on`, a branch was `ready` before it had recovered.

## The cause

The preparation was a list of settings for the first real start, and the user's came after them.

## The fix

[A copy recovers in a process of its own](../postgres-copies.md). The settings of that, and of the past, come last. A
branch that is told to archive does so under its own timeline.

The tests are `the_flags_of_a_start_do_not_change_what_a_restore_replays` and
`a_dropped_table_is_read_in_the_past_written_on_a_branch_and_restored`.

## The cost

None that could be measured.
