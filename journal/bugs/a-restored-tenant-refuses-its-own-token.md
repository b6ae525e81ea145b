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

A restore into a new namespace records the tenant's `origin`, the generation that first created it.
Tenants are compared by that. Taking every backup of the name for the same tenant would have let a
later tenant's tokens into an earlier one.

## The test

`a_tenant_keeps_its_tokens_through_restores_until_another_has_had_its_name`.

## What it cost

The index has another optional field. Its flags are now a varint, which leaves all earlier ones as they were.

## Later

After an adoption the token was still refused, since the former cluster may have given the name to
another tenant after its last backup. [Tenant ids](../tenant-ids.md) replaced `origin`, and a token
that names one is now taken. A token without one is still in doubt, and is refused.
