# A token from before an upgrade reached the next tenant

## Who found it

An independent test of the fixes to tokens, by a model.

## How it showed

A tenant was purged by an earlier version. Its token, which had `iat`, read and wrote the tenant
that was created under that name after the upgrade.

## The cause

The earlier version's tombstone has no time, and [the first fix](a-token-reached-the-next-tenant.md)
wrongly assumed that no token of that age has one either.

## The fix

After a tombstone without a time, another tenant takes only tokens that were issued since it got the
name.

## The test

`after_an_undated_deletion_a_tenant_takes_only_tokens_since_its_creation` (`tidewell-index`).

## What it cost

If a name was vacated before the upgrade or before an adoption, its next tenant refuses tokens from
before its creation.
