# A commit was listed with a later append's time

## Who found it

A review of the design, by a model.

## How it showed

While a large append was being inserted into a new memtable, `GET /commits` gave the entry before it
that append's time.

## The cause

A memtable has an append's times before the append is ingested. They were clamped to the ingested
LSN, so the first of them passed for the last ingested entry.

## The fix

The list skips a memtable that has no ingested entry. In any other memtable, a clamped run ends no
higher than the run before it, and was already left out.

## The test

`a_commit_keeps_its_time_while_a_later_append_is_being_inserted` (`engine`).

## What it cost

Nothing.
