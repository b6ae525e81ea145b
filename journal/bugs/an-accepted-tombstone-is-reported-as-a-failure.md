# Accepting a rollback to a tombstone was reported as a failure

## How it shows

If an index had gone back to a tombstone, `tidewell tenant accept-rollback` took effect, but answered `no_such_tenant` and exited with 1. Nothing was lost.
An independent tester of the operator's procedures found it.

The tester also found that a restart of the controller forgot such an acceptance. That is fixed: accepting writes a new tombstone, above all that was given up.

## The cause

The request answered with the tenant's state, and a deleted tenant has none.

## The fix

If the name had a tenant when the acceptance began, and has none at its end, the leader answers as it does to a deletion. The command then prints `deleted T`, and exits with 0.
A mistyped name, or one that was already deleted, has no tenant when the acceptance would begin, and is still refused with `no_such_tenant`. So is a repetition of a request that has succeeded.

## The test

`rollback::accepting_a_rollback_to_a_tombstone_reports_success`, in `promises`. Two other tests there had expected the refusal. They now expect success, and that the tenant is gone.

## What it cost

The request has a second kind of answer. Earlier clients ignore the answer's body, and an earlier command still ends with `no_such_tenant`, since it asks for the state afterwards.
