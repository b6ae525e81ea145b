# PostgreSQL inherited the bucket's keys

An independent test of earlier leads, by a model, found this.

## How it showed

Root ran the command with the `AWS_*` variables set. The superuser read them by `COPY FROM PROGRAM 'env'`, and could
copy every tenant.

## The cause

The command removed only `TIDEWELL_*` from PostgreSQL's environment.

## The fix

Its children get only listed variables. If it has the same user as PostgreSQL, it also makes itself undumpable, which
closes its own environment and memory in `/proc`. That user's other processes and files stay readable, as to any
PostgreSQL.

The test is `postgres_has_its_users_groups_and_none_of_the_commands_keys`.

## The cost

An `archive_command` or an extension that took keys from the environment must read them from a file. The command leaves
no core dump unless root runs it.
