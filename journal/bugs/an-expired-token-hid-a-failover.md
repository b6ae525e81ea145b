# An expired token hid a failover

## Who found it

An independent test of the client libraries, by a model.

## How it showed

A token expired, and then the owner died. `flush` never returned, and reads said `unavailable`, so
the program never renewed its token.

## The cause

The lookups that follow a failure run in the background, and their `unauthorized` reached nobody.

## The fix

After such a lookup, a request that cannot reach its owner asks the controller itself, and returns
its `unauthorized`.

## The test

`an_expired_token_is_reported_although_no_owner_is_left_to_refuse_it` (`tidewell-client`,
`scripted`).

## What it cost

Nothing.
