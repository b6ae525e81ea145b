# A deleted tenant that is restored from a backup can refuse its own token

## Who found it

An independent test of the fixes to tokens, by a model.

## How it showed

A tenant was twice deleted and restored from one backup, or once after an adoption. Its token was
then `unauthorized`, although no other tenant had had the name.

## The cause

A restore over a tombstone [keeps older tokens](a-token-reached-the-next-tenant.md) only if the
backup has the tombstone's namespace. Such a restore makes a new namespace, and an adoption's
tombstone has none.

## The fix

This bug is open, and no fix has been built. A newly issued token works. Taking every backup of the
name for the same tenant would let a later tenant's tokens into an earlier one. A fix needs an
identity that outlasts restores, in the index and in a backup's record of deleted names.

## The test

`second_restore_refuses_the_tenants_own_token.py` and
`restore_after_an_adoption_refuses_the_tenants_own_token.py` in `testing/known-issues/tokens/` are
expected to fail.

## What it cost

Nothing yet.
