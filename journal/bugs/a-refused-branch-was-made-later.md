# A branch was refused for good, and was made later

## How it showed

An independent test of administrative requests, by a model, found it. The first attempt was delayed, and the second got `no_such_tenant` because the parent had been deleted. The parent was undeleted, and the first attempt made the branch.

## The cause

The client took the child's unchanged version as proof that a refusal would last, but the refusal was about the parent.

## The fix

After an unanswered attempt, no refusal of a branch is final.

## The test

`a_branch_is_not_refused_for_good_while_an_attempt_can_still_make_it`, in `crates/tidewell/tests/promises/names/repeats.rs`.

## What it cost

Such a call ends as `unavailable`, with the reason in its message. [Another fix](a-late-branch-took-a-namesake.md) keeps a late branch from a new tenant of the parent's name.
