# A client with one URL waited for its whole deadline at a frozen leader

## How it showed

A client that knew one controller was redirected to the leader, which then froze. The call waited for up to 10 minutes, though another controller led after 4 s.

## The cause

The client checked on a silent controller only if it had been given several URLs.

## The fix

It also checks whenever the call has been redirected to another controller than its only one.

## The test

`a_client_with_one_url_leaves_the_frozen_leader…` in `client/tests/scripted/operator.rs`.

## What the fix cost

Such a call sends two probes a second while it waits.

## Attempts to break it

An independent review read the fix, and ran the original case again together with the later changes. It found no gap.
