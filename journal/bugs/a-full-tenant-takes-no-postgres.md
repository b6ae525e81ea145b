# A full tenant takes no PostgreSQL

Half of this bug is still open.

## How it showed

A model that listed the promises found it in the manual. A tenant at its limit `stored_bytes` takes no start and no
`DROP TABLE`. Work on it showed a second half: deleted pages were dropped only once there were 256 MiB of them, so a
smaller tenant never got any space back, even with room to commit.

## What is fixed

From 1 MiB on, garbage is dropped once a minute. Drops are entries of their own, which a full tenant takes. The test is
`dropping_a_small_table_frees_its_pages` (`tidewell`, `postgres`). It costs up to one PUT a minute.

## What is open, and why

A start must write, and PostgreSQL empties a table's files only after the commit of its drop is durable. A full tenant
takes neither. These ways out were considered, and none was built:

- **An allowance beyond the limit.** A load of 3 million rows filled a tenant at 60.4 MB. With the limit lifted, recovery
  and `DROP TABLE` took it to 67.9 MB. Recovery's share grows with `max_wal_size`, and a failed start uses it again. The
  server cannot tell those appends from any other, so the allowance would simply be a higher limit for every writer.
- **A reserve below the limit,** in which relations get `ENOSPC`. Commits that now wait for a higher limit would fail.
  It does not help once updates have used the reserve, or the limit has been lowered.
- **A fence that only drops pages.** A full tenant takes it, but PostgreSQL then waits for its first sync.

Even a drop frees nothing until the horizon has passed it. So an administrator must raise the limit for a while. Until then
a start fails with the cause and fences nobody, and `--at now` reads the database.
`a_full_tenant_can_be_started_to_drop_a_table` (`tidewell`, `postgres`) is expected to fail.
