# Small commits on a slow link are not saved

## Who found it

An independent test of the fixes to backups and the store's client, by a model.

## How it shows

80 tenants flush 800 KB each over a link of 2 MB/s, which could carry it all in 32 s.
After 137 s only 3 were durable. The same bytes get through as 40 flushes of 1.6 MB.

## The cause

A commit of under 1 MiB is one PUT of an index with an inline layer. `Indexes::create` sends it with
`Store::send`, which gives up an overdue attempt. Layers go through `Store::upload`, which lets it go on.

## The fix

The index goes through `Store::upload` too, and a failed condition of either attempt ends the call. The progress
of its bytes also restarts its deadline, but a socket's buffer can take most of so small a body at once.
All 80 were then durable after 101 s and 198 MiB, so retries still take two thirds of the link.

That was too narrow a margin. When the script began to run in CI, one run took 122 s, and in another only 3 were durable after 144 s.
Only retries of 1 MiB or more waited for their turn. Now all of over 256 KiB do, and the commits were durable after 55 s and 107 MiB.

## The tests

`small_commits_on_a_slow_link_are_not_saved.py` and `a_commit_that_misses_its_deadline`.
