# A list of changed pages held every table at once

## Who found it

An independent test of limits and budgets, by a model.

## How it showed

Three tenants had millions of evenly spaced pages, and each got one request for changed pages. A
server with `--memory-mb 500` went from 335 MB to 886 MB.

## The cause

A request loaded the tables of up to 256 layers before it looked at the first. Its limit and its
loan counted their compressed size.

## The fix

A request loads tables in batches of 8 MiB, borrows for one batch, and stops after the batch that
makes the list too long. The index does not record a table's decoded size, so each counts as 256
times its stored size, up to 4 MiB.

## The test

`a_list_loads_only_a_few_large_tables_at_a_time` (`tidewell-engine`, `tenant`).

## What it cost

A list over many large tables that are not cached takes several round trips to the disk or the
store, where it took one.
