# `tidewell append` reported a conflict, and a delayed copy of its entry was then applied

## How it showed

The command lost a race to an entry that was not durable yet, and failed with a plain `conflict`, which says that nothing was saved.
If the server then crashed, the log ended where the command had found it, and a delayed copy of the command's append was taken.
An independent tester of the clients suspected it from the code, and the test below reproduced it.

## The cause

The command judged by the ingested log, which can be lost. It also called the conflict definite if the rival's log had been lost already.

## The fix

The command has the rival's log saved before it reports a plain `conflict`. If that fails, or the log has gone back to where the command found it,
it says that the entries may or may not be saved.

## The test

`append::a_delayed_copy_of_an_append_that_failed_with_a_conflict_is_never_applied` (`cli`).

## What the fix cost

The loser of a race waits for the winner's flush. If that takes longer than its `--timeout`, or 5 s without that flag, it gives up, and is then left in doubt.

## The attack on the fix

An independent tester raced 583 commands beside 19 kills. None of the 105 entries that were refused with a conflict was applied.
