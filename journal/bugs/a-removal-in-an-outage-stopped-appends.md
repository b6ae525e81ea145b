# A server's removal during an outage stopped its tenants' appends

## Who found it

An independent test of the fixes to planned changes, by a model.

## How it showed

The object store failed every request, and an operator removed a server. Its tenant took no append until
the store was back, even after the server had been filled again.

## The cause

A server that is being removed [hands over without a commit](unsaved-usage-prevents-a-removal.md). So
nothing showed that the store was up, and the owner had to write its appends through for a successor
that could not attach.

## The fix

The target must first write an empty revocation, which it then removes. Servers of earlier versions can
do that too.

## The test

`a_server_that_is_removed_hands_over_only_once_the_target_has_written_to_the_store` (controller).

## What it cost

A removal takes one more PUT and one more DELETE for each tenant.
