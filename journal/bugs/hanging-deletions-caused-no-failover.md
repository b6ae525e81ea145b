# Hanging deletions and failing downloads caused no failover

## Who found it

A review of the manual and the journal, by a model.

## How it showed

A server on which only deletions hung, or only large downloads failed, stayed `well`. Its requested
compactions and purges waited, or its cold reads failed.

## The cause

Only writes were compared between servers, and the small trial of the store deletes nothing.

## The fix

Large reads and deletions are now classes of their own, and each has
[a trial](../verdicts-end-with-their-evidence.md).

## The test

`a_stall_outlasts_its_tenant_and_ends_with_the_fault`, in the server's `health_report.rs`, and
`a_server_on_which_only_deletions_hang…` in `promises/narrow_path.rs`.

## What it cost

Such a server's tenants are failed over without a flush, although their appends were not affected.
