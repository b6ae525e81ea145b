# An adoption forgets when a name was vacated

## Who found it

An independent test of the fixes to adoptions, tokens and SQLite, by a model.

## How it showed

After an adoption, a token that was issued for a vacant name was refused by the name's next tenant.
This began with `a57a4be1`.

## The cause

The adoption's tombstone has no time of deletion, so only tokens from after the next creation pass.
This comes from reading.

## The fix

None has been tried yet. The adoption could write `deleted_unix_ms`.

## The test

`token_for_the_next_tenant_is_refused_after_an_adoption.py`, expected to fail.

## What it cost

Nothing yet.
