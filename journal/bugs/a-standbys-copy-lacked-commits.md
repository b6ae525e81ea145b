# A standby's copy lacked commits

An independent test of PostgreSQL, by a model, found this.

## How it showed

A tenant was a standby, and had followed its source to a new timeline. It showed 20 orders, but its branch and its past
showed none until its next restartpoint.

## The cause

`pg_control` still named the old timeline, and the copy's recovery stayed on that.

## The fix

If the original was in recovery, the copy replays to the newest timeline that has both a history and a segment in its
`pg_wal`.

The test is `a_standbys_branch_and_past_have_the_commits_since_its_source_was_promoted`.

## The cost

None.
