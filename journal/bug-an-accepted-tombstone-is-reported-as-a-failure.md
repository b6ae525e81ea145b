# Accepting a rollback to a tombstone is reported as a failure

## How it shows

If an index has gone back to a tombstone, `tidewell tenant accept-rollback` takes effect, but answers `no_such_tenant` and exits with 1. Nothing is lost, and
[operations.md](../docs/operations.md#restoring-objects-from-a-backup) says to expect it. An independent tester of the operator's procedures found it.

The tester also found that a restart of the controller forgot such an acceptance. That is fixed: accepting writes a new tombstone, above all that was given up.

## The cause

The request answers with the tenant's state, and a deleted tenant has none.

## Why it is open

It needs a second kind of answer, and the leader must tell this case from a mistyped name, which should still fail. That has not been tried.

## The test

`rollback::accepting_a_rollback_to_a_tombstone_reports_success` (`promises`) is expected to fail.
