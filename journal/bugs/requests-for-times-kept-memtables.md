# `lsn-at` and `commits` kept memtables while they waited for the store

## Who found it

A review of the design, by a model.

## How it showed

It was found by reading, and then shown in a test of the engine. Requests for times waited for a
slow store while their tenant kept writing. Flushed memtables were not freed, and another tenant's
appends were held.

## The cause

Both requests held a whole view, with its memtables and tails, while they read time lists from the
store.

## The fix

Both now read the memtables first, and keep only the index and the flushed strata. `lsn-at` must
visit the log oldest first, so it keeps the at most four runs of each memtable that can decide its
answer.

## The test

`requests_for_times_that_wait_for_the_store_keep_no_memtables` (`tidewell-engine`, `tenant`).

## What it cost

Nothing.
