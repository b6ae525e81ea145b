# A rate limit stopped PostgreSQL

## How it showed

Two models that tried PostgreSQL independently found it. A limit of 50 kB of WAL a second stopped the
database during an insert of 20 MB. So did 200 reads a second, during sixteen cold scans.

## The cause

Patience was counted for each request, and a wait for a rate counted against it. Each scan fetched up to
1,024 pages ahead, and even such a fetch failed the file system when it was late.

## The fix

Patience counts from the tenant's last progress. That is an answered fetch for reads, and for commits more
WAL that is durable, or that has arrived ahead of the awaited flush. A `rate_limited` counts as progress for
both, and for a takeover. Nothing is fetched ahead while 32 MiB are in flight, and a fetch that no read
waits for is abandoned when it fails.

## The tests

`a_limit_on_reads_only_slows_a_scan` and `a_limit_on_wal_only_slows_commits` (`tidewell`, `postgres`).
`the_scans_of_all_files_together_fetch_a_bounded_amount_ahead` and
`a_fetch_can_be_abandoned_only_until_a_read_needs_it` (`tidewell-postgres`).

## What it cost

More than four scans share the read-ahead that each used to have. One cold scan of 1 GB took 24 s before and
22 s after, in debug builds on a very busy machine.
