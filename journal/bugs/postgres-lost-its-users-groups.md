# PostgreSQL lost its user's groups

A model that tried the product as a new user found this.

## How it showed

Under root, PostgreSQL could not read a TLS key of the group `ssl-cert`, to which Debian adds its user.

## The cause

`Command::uid` drops all further groups. `HOME` also stayed root's.

## The fix

The command sets the user's groups, `HOME`, `USER` and `LOGNAME`.

The test is `postgres_has_its_users_groups_and_none_of_the_commands_keys`.

## The cost

None.
