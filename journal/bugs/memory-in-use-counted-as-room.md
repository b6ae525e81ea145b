# Memory that was in use counted as room for the cache

The workload `memory-500.toml` found this.

## How it showed

One run [reached 502 MB of 500](../charging-memory.md#what-is-left). We could not repeat that: a run with a trace of the reclaimer
peaked at 466 MB. But it showed the suspected state. The process was 35 MB above its aim, the cache was at its floor of 13 MB, and the
reclaimer saw no shortage, so it neither cut budgets nor trimmed the heap.

## The cause

The shortage was computed from the room that the log and the rest of the process leave. Tails and tables counted as part of that room,
although they cannot be freed while reads or jobs use them. In the trace, tails had 89 MB against a limit of about 55.

## The fix

Whatever remains above the aim once the cache has stopped shrinking is a shortage too, whoever holds it. It is complete at 30 MB.

## The test

`a_table_that_cannot_be_evicted_counts_towards_a_shortage` finds no shortage without the fix.

## What it cost

A small server in that state holds appends and refuses waiting reads sooner.
