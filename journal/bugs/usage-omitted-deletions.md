# Usage omitted deletions

What remains is [a stated limit](../../docs/operating/limits-and-usage.md#usage).

## Who found it

An independent test of scrubs, usage and limits, by a model.

## How it showed

`store_requests` counted 30 of 39 requests.

## The cause

The deleter's batches are shared by all tenants, and named none.

## The fix

Each attempt to delete a batch of layers counts once for each tenant that has one in it.

The deletions of old indexes are still not counted. They follow every commit by two minutes, so each
save of the counters would give an idle tenant something more to save.

## The test

`store_requests_include_the_deletions_of_layers` (`tidewell-engine`, `tenant`).
`store_requests_include_the_deletions_of_old_indexes` is expected to fail.

## What it cost

The tenants' counts can add up to more than the server's requests.
