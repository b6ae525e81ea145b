# After a crash, a query misses a NORMAL commit that is then resent

## How it showed

An independent test of SQLite under load and faults, by a model, found it.
One process committed under `NORMAL`, and the server was killed. In 11 of 20 rounds, another's query missed the
row, which appeared a moment later. A constraint that fails in that time rests on the same snapshot.

## The cause

Until the resend, only the writer's process knows of the commit.

## The fix

This bug is open, and no fix was built. The new owner's state is the same whether no commit was lost, its writer is
dead, or its writer is merely slow. So a reader has three choices, and each breaks a promise.

| The reader | What breaks |
|---|---|
| answers, as it does | It can miss a confirmed commit. |
| first displaces the commit, [as a writer does](sqlite-resent-commit-undid-a-later-one.md) | A query would destroy a confirmed commit that a resend would have saved. A `read` token cannot do it. |
| waits for a resend | It waits for ever if none is due. Any bound only narrows the gap, and lengthens every failover. |

Commits under `FULL`, the default, are not affected.

## The test

`testing/known-issues/sql/query_misses_a_commit_that_is_resent.py` is expected to fail.
