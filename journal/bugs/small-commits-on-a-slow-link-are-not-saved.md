# Small commits on a slow link are not saved

## Who found it

An independent test of the fixes to backups and the store's client, by a model.

## How it shows

This bug is open. 80 tenants flush 800 KB each over a link of 2 MB/s, which could carry it all in 32 s.
After 137 s only 3 were durable. The same bytes get through as 40 flushes of 1.6 MB.

## The cause

A commit of under 1 MiB is one PUT of an index with an inline layer. `Indexes::create` sends it with
`Store::send`, which gives up an overdue attempt. Layers go through `Store::upload`, which lets it go on.

## What is left to try

No fix has been tried, for lack of time. The likely one sends the index through `Store::upload`. The
creation must then still settle whether the index is stored when two of its attempts overlap.

## The test

`small_commits_on_a_slow_link_are_not_saved.py`, which is expected to fail.
