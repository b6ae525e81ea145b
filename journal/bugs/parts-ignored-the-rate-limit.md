# An entry in parts ignored the rate limit

## Who found it

An independent test of the client library, by a model.

## How it showed

A tenant that might write 1 MB a second took an entry of 164 MB in 6 s.

## The cause

Only the first part waited for the rate, because an entry that was paced could outlast the deadlines
of both the server and the client.

## The fix

Every part waits, and is charged when it is taken. A copy does neither. A part that waits or is
refused for the rate keeps its entry alive on the server. Once the first part is taken, the library
repeats a `rate_limited` part beyond its deadline.

## The test

`each_part_waits_for_the_rate_and_the_entry_outlasts_that_wait` (`tidewell-engine`, `tenant`), and
`an_entry_in_parts_is_slowed_to_the_limit_and_outlasts_the_deadline_of_each_part` (`tidewell`,
`promises`).

## What it cost

A large entry or SQLite transaction of such a tenant takes as long as its rate demands, and keeps
the tenant's other appends out meanwhile. A move in that time makes it start again.
