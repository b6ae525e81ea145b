# A controller without records said that no tenant could be undeleted

## Who found it

An independent test of the client library, by a model.

## How it showed

For about 3 s after a controller restarted on an empty directory, `deleted_tenants` succeeded with
an empty or short list.

## The cause

The list came from the records at once, before the bucket had been scanned and its heads read.

## The fix

Under [the rule for lists](../incomplete-lists.md), a list is incomplete until the term's first scan
has ended and each name that it found has been read.

## The test

`a_controller_without_records_denies_no_tenant` (`promises`).

## What it cost

A leader cannot tell that its records are whole. So if the leader changes during an outage of the
store, only the partial form of a list is given until the store is back.
