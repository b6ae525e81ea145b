# An append that was refused as `overloaded` was applied

## Who found it

A review of the design and, separately, an independent test that recorded clients under faults. Both
were by a model.

## How it showed

About 4,500 watches waited on a writer's connection, on a server of 500 MB. A repeated drop was
answered only `overloaded`, which means that nothing changed, and became durable. An append of 1,000
small changes was refused likewise, and was ingested.

## The cause

The connection polled a request once, and looked for room in the budget for waiting requests only if
it had to wait. That poll could already have published the records, or begun the commit.

## The fix

The budget is looked at once, before the first poll. Without room, a request for which
`Operation::takes_effect` holds is refused unseen. [The rule](../refusals.md) has the alternatives.

## The test

`an_append_that_is_refused_for_want_of_room_is_not_applied` (`server`).

## What it cost

A caller that has spent its share of that budget now has small appends refused
too. They used to be answered if they did not have to wait. Each small append loads two more shared
counters.

## Attempts to break it

An independent test, by a model, found no refusal that had changed anything. It pointed out that the
first form of the fix also kept such a caller from renewing or releasing its write lock. A lock is
granted only in the poll that answers it, so those requests are tried without room again.
