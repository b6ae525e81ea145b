# PostgreSQL's command did not name an outage of the bucket

## How it showed

A model that tried the product as a new user took the bucket down. The command said only that "the log is
durable up to 8, and is still being saved", although the manual promises the cause.

## The cause

It repeated the server's answer to a late flush.

## The fix

If the server answers and holds WAL that has not become durable for 2 s, the command logs that the server
cannot save the WAL in the bucket. It gives the same cause when it gives up.

## The test

`the_log_names_the_bucket_when_commits_wait_for_it` (`tidewell`, `postgres`).

## What it cost

Nothing.
