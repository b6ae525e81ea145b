# SQLite confirms only durable commits

## The problem

Under `synchronous=NORMAL` or `OFF`, a commit was confirmed once it was in the server's memory, and its connection
resent it after a crash. Until then [a query missed it](bugs/sqlite-query-misses-a-commit-that-is-resent.md), and
the resend could [undo a later transaction](bugs/sqlite-resent-commit-undid-a-later-one.md).

The manual promised that a transaction sees every confirmed commit, and that such a commit is lost only if its program
dies or another writer commits. Now let the writer pause while its server crashes. A reader that answers misses the
commit, one that displaces it loses it, and one that waits may wait for ever. The new owner cannot tell that writer
from a dead one. So both promises hold only if the commit is durable when it is confirmed.

## The options

Early confirmation is in commit `6b1113fe`. The first and the last of these were built.

| Option | Verdict |
|---|---|
| A transaction that changes nothing displaces the lost commit | The wrong guess was that only writers matter. It missed queries, and broke full tenants twice. |
| Every first transaction on a new owner displaces it | A query would destroy a commit that a resend would have saved, and would need the store. A `read` token cannot do it. |
| Never resend | Every crash would lose confirmed commits, even of a lone connection. |
| Mark a run of early commits in the durable log, and have readers wait a while for the resend | It only narrows the gap, and a dead writer lengthens the next failover. |
| Confirm early only under `OFF` | The same wrong answers would be given on request, and all the code would stay. |
| **Confirm every commit once it is durable** | Chosen. The manual had said only that a commit *may* return earlier. |

Five more faults end with it. A crash loses no confirmed commit. A close has nothing to save, and so no error to hide.
A `read` token misses no commit. [A reader waits for no PUT](bugs/sqlite-reader-waited-for-a-normal-commit.md). A limit
that is lowered after a failover cannot refuse a confirmed commit.

Readers still honour the stamp of an early commit, since earlier versions write it during a rolling upgrade. Such a
writer keeps its faults until it is upgraded, but a commit of no change
[still displaces what it lost](bugs/an-earlier-extensions-commit-undid-a-delete.md).

## The cost

These are medians of three runs of `bench/sqlite --jobs small`, with their range. The store took 20 ms, and the 32 cores
had a load average of 20 to 30. The new extension was built with the optimized dev profile.

| | Early confirmation | Durable commits |
|---|---|---|
| A commit of one row under `NORMAL`, ms | 0.82 (0.66 to 0.84) | 25.3 (25.1 to 26.2) |
| A load of 500,000 rows in 10 commits, ms | 1,480 (1,460 to 1,490) | 1,490 (1,380 to 1,500) |
| A point query, ms | 0.66 (0.65 to 0.80) | 0.67 (0.57 to 0.72) |

So a lone connection's small commits are 30 times slower under `NORMAL`, and none succeeds during an outage of the
store. `FULL`, which is the default, and contending writers already paid that price.

## The tests that changed

These tests in `crates/tidewell/tests/sqlite` needed a commit that was confirmed and not durable.

| The test showed that | Now |
|---|---|
| a `NORMAL` commit is lost with its writer and its server | `when_writer_and_server_both_die` demands that it survives. |
| a writer whose commit was displaced is told | `after_a_crash_others_neither_miss` demands that it is not displaced. |
| so is one whose commit expired unheard | `a_writer_whose_commit_has_expired` demands that it goes on, with its row. |
| a resend does not undo a `DELETE` | `a_writer_that_has_slept` adds `DROP`, and allows no error. |
| a resend and a close outlast a refused token | `a_normal_commit_needs_no_write_token` demands the row without a renewal. |
| they outlast garbled appends | Both tests in `garbled.rs` demand the row without a resend. |
| a reader fails while the commit's PUT is held | `a_full_commit_that_waits` demands the answer. |
| a connection may never hear that its commit was saved | `a_connection_that_never_heard` pauses it within its `COMMIT`. |
| a small commit takes little log | `a_small_transaction` holds the PUT to measure it. |
| a full tenant gets an empty drop | `a_full_tenant_with_a_new_owner` demands no entry, and runs four connections at once. |
| readers deal with an early commit | Four tests in `tokens.rs` and two in `undurable.rs` append one as an earlier version would. |

Both banks now count a lost `NORMAL` commit as a broken promise.
