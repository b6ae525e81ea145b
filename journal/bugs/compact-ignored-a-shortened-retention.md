# A requested compaction ignored a shortened retention

## Who found it

An independent test of scrubs, usage and limits, by a model.

## How it showed

A full tenant stayed full after a shorter retention and `tenant compact`, which is what the manual
advises.

## The cause

The compaction took the stored horizon. An idle tenant moves that only after a thirtieth of its
retention.

## The fix

A requested compaction first commits the horizon that the retention allows.

## The test

`a_requested_compaction_collects_what_a_shortened_retention_has_let_expire` (`tidewell-engine`,
`tenant`).

## What it cost

It takes one more PUT if the horizon can move.
