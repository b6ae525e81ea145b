# A server with a slow clock kept expired keys

## Who found it

An independent test of object stores, by a model.

## How it showed

With a clock that was ten minutes slow, cold reads and flushes still failed 100 s after a role's
keys had expired. The issuer had new ones, and was not asked.

## The cause

`object_store` works out the keys' remaining life once, by the local clock, and caches them for that
long.

## The fix

The task that renews the keys replaces the library's source, and so its cache, every minute. AWS
offers new keys at least five minutes early, so no clock matters. Renewing only after a refusal
would have failed requests at each expiry.

## The test

`new_keys_are_taken_up_although_the_old_ones_seem_valid`.

## What it cost

A server with a role asks its issuer once a minute.
