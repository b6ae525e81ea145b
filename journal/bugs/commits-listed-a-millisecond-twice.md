# `commits` listed one millisecond twice

## Who found it

An independent test of the engine, by a model.

## How it showed

Two entries had the same time, and a flush lay between them. Both were listed, although the time of
the first leads to the second.

## The cause

The lists of memtables and strata were joined without comparing the times where they meet.

## The fix

A run is listed only if the next entry has another time. That entry may be in another stratum, or at
or above `before`.

## The test

`only_the_last_commit_of_a_millisecond_is_listed_although_flushes_lie_between_them` (`engine`).

## What it cost

A request whose `before` is just above the end of a stratum reads one more time list.
