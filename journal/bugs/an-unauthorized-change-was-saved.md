# A change was answered 401, and was saved

## Who found it

A review of the design, by a model.

## How it showed

Over HTTP, a token expired while the commit of a drop waited for the store. The answer was
`unauthorized`, which is final, and the drop became durable. Settings, horizons, pins and the
controller's changes took the same path.

## The cause

The middleware dropped the handler when the token expired, and invented the answer. Commits run in
tasks of their own, and went on.

## The fix

Once the handler has begun, the middleware refuses only `GET` and `HEAD`. Any other request that it
cuts short gets `unavailable`, by `Error::in_doubt`. The same holds if a large answer finds no room.
[The rule](../refusals.md) has the alternatives.

## The test

`a_change_whose_token_expires_during_its_commit_is_not_denied` (`tidewell`, `access`).

## What it cost

Such a caller learns from its next request that its token has expired.
