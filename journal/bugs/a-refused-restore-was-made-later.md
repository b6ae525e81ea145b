# A restore was refused for good, and was made later

## How it showed

An independent test of the fixes for repeated requests, by a model, found it. The first attempt was delayed, and the second was `invalid` because the log was too short. The log grew, and the first attempt cut it back.

## The cause

An unchanged version shows that no attempt has acted, but not that none can.

## The fix

After an unanswered attempt, a refusal stands only if it cannot pass at that version: `no_such_tenant`, `below_horizon` or `corrupt`.

## The test

`a_restore_is_not_refused_for_good_while_an_attempt_can_still_make_it`, in `crates/tidewell/tests/promises/names/repeats.rs`.

## What it cost

Other refusals of a retry end as `unavailable`, with their reason in the message.
