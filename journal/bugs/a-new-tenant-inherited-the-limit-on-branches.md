# A new tenant inherited its predecessor's count of branches

## Who found it

An independent test of deletions and branches, by a model.

## How it showed

The parent of 1,000 branches was purged, and its name was used again. The new tenant's first branch
was refused.

## The cause

The limit counted all the borrowers that the name's index lists, and the format holds no more.

## The fix

In a full list, a branch of another tenant of the name makes room. Its key is written again first,
and the index gets the flag that has every walk go by the keys too. A larger list would only have
moved the limit, and made every commit larger.

## The test

`each_tenant_of_a_name_can_have_the_most_branches`, in the index's `remote` tests.

## What it cost

Such a branch takes one more PUT. The flag is never cleared, so the name is swept hourly from then
on, or weekly while it has no tenant.
