# Valid tokens left no room for a list of changed pages

## Who found it

An independent test of the fixes to tokens, by a model.

## How it showed

Two callers filled their shares with tokens. The first was then refused every long list of changed
pages, on an idle server.

## The cause

Tokens and [such lists](an-outage-refused-a-list-from-memory.md) spent one share, which shrank when
the second caller came. Tokens last, so the first caller stayed above it.

## The fix

A caller's tokens have a share of the budget apart from its buffers and answers.

## The test

`tokens_beyond_a_callers_share_of_memory_are_refused_and_its_other_tokens_go_on_working`
(`tidewell`, `access`).

## What it cost

One caller can hold more of the budget for sockets, whose size is unchanged.
