# The past confirmed writes

An independent test of PostgreSQL, by a model, found this. The manual had a warning.

## How it showed

On `--lsn`, a transaction that began with `BEGIN READ WRITE`, as some drivers' do, was committed. Its rows ended with
the command.

## The cause

The past was a primary with `default_transaction_read_only`, which is only a default.

## The fix

[The past is a hot standby](../postgres-copies.md#the-past) that follows nothing. Its `recovery_end_command` fails, so
`pg_promote` ends in a restart as a standby.

The tests are `a_dropped_table_is_read_in_the_past_written_on_a_branch_and_restored` and
`the_past_cannot_be_promoted_into_taking_writes`.

A second test by a model found that the past then refused every query in a database whose default level is `serializable`. The
printed URL now sets the level. Removing that default from the catalog would have dropped it from dumps of the past too.

## The cost

The past starts up to 0.1 s later. It has no `SERIALIZABLE`, and no temporary or unlogged tables. A branch has them.
