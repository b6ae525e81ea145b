# The log was admitted to memory that indexes had taken

## How it showed

A server of 2,000 MB had 6.4 million layers, which counted for 1,062 MB and were within [the limit for indexes](indexes-were-in-no-budget.md). Two tenants sent it the largest appends
of tiny records, beside a flood of connections. It peaked at 2,091 MB, and refused a third tenant's appends for about a minute.

## The cause

Indexes may take 1,300 MB of such a server, and the log 876 MB. The log was meant to give way by the cut of all budgets, but that begins only when the process is nearly full.
By then the log had been admitted. It grew further as it was flushed, and since it was far above its cut budget, every tenant was held.

## The fix

The budget for log now follows the indexes. It is whole while they leave three quarters of the shared memory free below their limit, and falls to a quarter as they reach it
(`tenant/shared/index_memory.rs`).

## The test

`the_log_is_not_admitted_to_memory_that_indexes_have_taken` (`tenant`). The same load now peaks at 1,697 MB, and the third tenant is never refused.

## What it cost

Smaller flushes and earlier back-pressure on a server whose indexes take over about 140 MB of 500, or 200 MB of 2,000. The attachments of 4,000 tenants count for 66 MB.

## Attempts to break it

The size at which a tenant flushes does not fall with the budget. An independent review checked that one to twelve writers still do not wait for the timer (`writers_do_not_wait_for_the_timer…`).
