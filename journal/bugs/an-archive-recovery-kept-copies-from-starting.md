# An archive recovery kept copies from starting

A model that tried the product as a new user, and an independent test of the connectors by a model, found this.

## How it showed

A branch or a restore of a database with an in-place tablespace panicked, and its export could not be imported. A
restore to the LSN at which `wal_level` became `minimal` never started. Neither did an export from the middle of a
branch's first start.

## The cause

A copy got its timeline from an archive recovery, which refuses more than a crash recovery does. Its `recovery.signal`
was stored, but the settings that went with it were not. An import refused every entry of `pg_tblspc`.

## The fix

[A copy makes a crash recovery](../postgres-copies.md), and gets its timeline afterwards. Only the copy of a standby
that has just changed timelines needs the signal, and every preparation removes an earlier one. An import refuses only
links in `pg_tblspc`.

The test is `no_two_copies_of_one_state_share_a_timeline_even_in_another_cluster`. The scripts `restore_to_a_change_of_wal_level_never_starts.py` and `export_of_a_copy_does_not_start.py` are in `testing/regressions`.

## The cost

None.
