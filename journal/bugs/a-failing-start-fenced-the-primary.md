# A failing start fenced the primary

A model that tried the product as a new user, and a design review by a model, found this.

## How it showed

A typo in the stored `postgresql.conf` or `pg_hba.conf`, a misspelt library, `wal_level=minimal` or a busy port let a
start fence the primary, and then fail. After the first, no start worked again, since the file can be edited only while
PostgreSQL runs.

## The cause

The check before the fence was `postgres -C` on an empty directory.

## The fix

If a server may be running, the command starts a real postmaster on a private mount of the newest state. A
`recovery.conf` there makes it stop just before its recovery, when it has read its settings and rules, loaded its
libraries and keys, and made its memory and sockets. A busy port is refused unless a server of this tenant on this
machine has it. `-c config_file` now stands in for the stored file.

Rehearsing the recovery too would double the time of every failover, so a start that fails only there still fences. A
syntax error that was written into `postgresql.auto.conf` by hand is found in time, but only an export and an import can
override it.

The test is `a_start_that_would_fail_spares_the_primary_and_a_stored_mistake_can_be_overridden`.

A second test by a model then forgot `-c wal_level=logical` or `-c max_prepared_transactions`, which PostgreSQL checks only in
its recovery. The command now compares those and a standby's limits with the stored state. It does rehearse the recovery if
`max_prepared_transactions` has been lowered. That test is
`a_start_whose_settings_are_too_low_for_the_database_spares_the_running_server`.

A third test found that the command repeated its check for as long as the horizon overtook the private copy, which a busy primary of a
tenant without history always does. The check is now made once, and the start goes on with a warning if it was overtaken.
`testing/regressions/takeover_never_begins_without_history.py` shows that.

## The cost

A takeover or a start after a crash takes about 0.15 s longer, and any other about 0.04 s, on a busy machine. The
rehearsal needs its shared memory while the old server still has its own.
