# A move delays reads of the newest WAL

It was fixed by [making a move one commit](../one-commit-moves.md).

## Who found it

[The timing of the correctness fixes](../cost-of-the-correctness-fixes.md#with-the-fixes-of-recovery), with `failover.toml`.

## How it showed

Tenants that were being migrated had a p99 of about 200 ms, against 1 ms at `152a20a0`.

## The cause

The workload reads at the LSN that was the newest `lag_ms` ago. These runs had only its group `moved`
and its migration, on two servers of two cores for 6 s. Each ran once.

| Version | `lag_ms` | p99, ms | Slowest read, ms |
|---|--:|--:|--:|
| `152a20a0` | 100 | 6.0 | 53 |
| With the fixes | 100 | 377 | 652 |
| With the fixes | 1,000 | 3.1 | 12 |

So the change of route and the opening of the target cost a read 12 ms at most, and the slow reads wait
for WAL. [A planned move](../planned-changes.md) holds appends during the last flush, the target's second
warming and its attach. That keeps it from losing acknowledged WAL. The three steps were not timed apart.

## What to try

The second warming could follow an ordinary flush, before the hand-over. Writers would then not wait for
it, but the target would lack the last layer. The flush and the attach would still hold appends for several
requests to the store, so this alone may not meet the bound.

## The test

`scripts/workloads failover` misses its bound. No test in CI shows it.
