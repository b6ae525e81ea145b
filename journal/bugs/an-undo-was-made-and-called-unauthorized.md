# An undo was made, and the command said `unauthorized`

## How it showed

An independent test of tokens, by a model, found it. An undo lost its answer, and the token expired before the retry. The command advised a new token, and running it again undid the undo.

## The cause

The client took any refusal of a retry, other than a `conflict`, for the outcome of the call.

## The fix

`Attempts::conclude` doubts every refusal that follows an unanswered attempt. It also covers a new horizon, and the drain, fill and removal of a server. See [the design](../one-meaning-for-a-request.md).

## The test

`a_token_that_expires_before_a_retry_does_not_deny_the_first_attempt`, in `crates/clients/client/tests/scripted/operator.rs`.

## What it cost

Such a call ends as `unavailable`, and only its message tells of the token.
