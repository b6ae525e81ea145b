# A later origin that came after the attach was not judged

## How it showed

A second restore [brought an earlier tenant back](second-restore-brought-back-an-earlier-tenant.md), with old records or none. The later tenant's server started half a second after the other. The earlier tenant was
served and took new durable log, and became `corrupt` only at its owner's next restart. An independent tester of the floors found it.

## The cause

Only an attach compares origins. The leader ordered one for a noted floor that was not below the tenant's generation, but the later tenant's generations had begun again at 1.

## The fix

The leader remembers the dated origins that it has heard of for each name, and has the tenant attached again for each one after the first. The order in which they come does not matter: if the later one comes while an
attach is under way, that attach reports the earlier one.

## The test

`a_second_origin_has_the_tenant_attached_once_more…` in `placement/tests/floors.rs`.

## What it cost

A late note of a tenant that a restore has removed has the new tenant of that name attached once more, under each leader that hears of it. So has a note of a name whose first creations raced in different seconds.
