# A detach that had to be repeated was never sent

## How it showed

A frozen server was failed over, the leader changed, and the server returned. It held nothing, but could never be
drained, and some tenants stayed unfinished with no call being made.

## The cause

The answer to a detach took the former owner off the record, and that server's registration put it back before the
converging loop had looked. The loop still had the finished task for an equal call, and started nothing.

## The fix

Each review, four times a second, first forgets the finished tasks. It does so before it reads the records, so that it
repeats no call whose answer it has merely not seen yet.

## The test

`a_call_that_is_wanted_again_just_after_its_answer_is_made_again`, in `controller/src/converge.rs`.

## What it cost

Nothing.

## Attempts to break it

An independent review read the fix, and ran the original case again together with the later changes. It found no gap.
