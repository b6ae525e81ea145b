# A second reset reported the first one's success

Independent tests of moves and of the operator's tools, by models, both found this.

## How it showed

While one reset of a branch was under way, another user wrote to the parent, flushed, and reset the same branch. That command succeeded, and the branch lacked the write.
In the same way two `restore --undo` made one undo, and a restore joined one that had read an earlier run of the backup.

## The cause

The leader knows a repeat by its request and its version. During a change, `GET /version` and the redirect of a request without a version gave the version that
this change had named. So a new command passed for a repeat. That is harmless if the request fixes its outcome, as a deletion or a restore to an LSN does.

## The fix

- `GET /version` waits for the end of a reset or an undo, and so does a request without a version. The new command then makes a change of its own.
- For a restore from a backup it waits only with `for_restore=true`, which the library sends first. Its sender also asks there whether the copying goes on.
- Two commands can still read the version before either begins, and then share one reset. So the reset flushes the parent again once it has begun.

Putting the parent's LSN into the request would have been shorter. But a true repeat finds a later LSN on a busy parent, and would be refused.

## The tests

`promises/overlapping_changes.rs` has one for each of the four cases.

## The cost

A reset makes one more call to the parent's owner while the branch is stopped, and one more commit if the parent has taken WAL in that moment.
A restore from a backup that is interrupted and started again now copies the tenant twice.

On a busy machine, with a store of 20 ms, the medians of `tenant reset` in three runs were 372 to 714 ms before and 419 to 566 ms after for a parent of one page.
For a parent of 400 pages they were 448 to 551 ms and 372 to 577 ms. The noise hides the difference.
