# A backup on a slow link gave up at every run

## Who found it

An independent test of refusals and repeats, by a model.

## How it showed

A backup of 100 MB at 5 MB/s, with a timeout of 6 s, ended with "nothing has been copied" in three runs
of three.

## The cause

Only whole objects counted as progress. Many layers share the link, so none was whole in time, and the
next run began them again. Listing and verifying what an earlier run had left did not count either.

## The fix

The command watches the traffic of both stores. Each successful request counts, and so does each piece
of a download.

## The test

`a_backup_has_stalled_only_once_its_stores_have_no_traffic`, in the program's `src/backup.rs`.

## What it cost

One more counter rises with each request to the store.
