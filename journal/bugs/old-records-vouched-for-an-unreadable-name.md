# Old records vouched for a name whose head was unreadable

## Who found it

An independent test of the cluster's lists, by a model.

## How it showed

A tenant was deleted, the controller's records were set back, and the tombstone was damaged. The
list of tenants had the name, the list of deleted tenants lacked it, and both claimed to be complete.

## The cause

The census took any obstacle to an attach as proof that the record's tenant was still there.

## The fix

A damaged head proves nothing, and nor does one of a later format. Such a name is listed as its
record has it, and is also named as `unavailable`.

## The test

`old_records_do_not_vouch_for_a_tenant_whose_head_cannot_be_read` (`promises`).
`a_damaged_tenant_is_named_and_hides_no_other` expected a complete list in this state, and now
expects the same entries with the gap.

## What it cost

A leader cannot tell old records from current ones. So while any tenant has been corrupt since before
the term, the plain lists are refused, as they already were without records. The commands and
`partial=true` still show every tenant.
