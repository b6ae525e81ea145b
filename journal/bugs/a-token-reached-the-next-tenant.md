# A purged tenant's token reached the next tenant of its name

## Who found it

An independent test of refusals and repeated requests, by a model.

## How it showed

A `read` token was issued for `shop`. The tenant was purged, and another was created under that
name. The token read the new tenant's pages.

## The cause

A token named only the name, and nothing recorded when a name had passed from one tenant to another.

## The fix

A token now carries `iat`, its time of issue. A tombstone records when its tenant was deleted, and
the next tenant's index keeps that time. `Server::find`, through which every request gets its
tenant, refuses an older token. A name's first tenant takes any token. A restore keeps the time, and
so does an undelete of the name's last tenant. [The
design](../charging-at-the-front.md#which-tenant-a-token-is-for) has the options, and what is left.

## The test

`a_purged_tenants_token_does_not_reach_the_next_tenant_of_its_name` (`tidewell`, `access`).
`a_token_outlasts_a_restore_and_an_undelete_of_its_tenant` guards what must go on working, and
`a_new_token_does_not_lend_its_date_to_an_older_one_that_allows_more_or_lasts_longer`
(`tidewell-auth`) covers two tokens on one connection.

## What it cost

The index of a name that has had a deletion has a new optional field, which earlier versions cannot
read. A token without `iat` no longer works on a reused name. A request makes one more comparison,
and a connection's table has 48 more bytes in each slot.
