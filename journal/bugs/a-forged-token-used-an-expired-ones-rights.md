# A forged token used an expired token's rights

[The fix for piled-up sockets](renewed-tokens-piled-up-sockets.md) named this as its cost. An independent test of earlier leads, by a model,
showed it on the real programs.

## How it showed

A server's clock was a minute behind. In one process, a writer closed its database and its token expired. Another user of that process put a
`write` token with a wrong signature into its own token file, and its insert was committed.

## The cause

The library let a token take an expired one's place on a shared connection if its unverified claims had the same scope. It presents a token
only once the server refuses a request, and this server still honoured the old one.

## The fix

A token that takes another's place is presented before its first request, and is used only once a server has accepted it. It must also name
the same tenant id, and be neither issued nor expire earlier than the old one, so that a sound token gains nothing either.

## The test

`a_forged_renewal_makes_no_request_on_the_expired_tokens_connection`, in the library's `tests/scripted/sessions.rs`.

## What it cost

Nothing. Such a renewal's first request takes two round trips, where the refusal made it three.
