# A second brief stall kept a sound server out for five minutes

## Who found it

A review of the manual and the journal, by a model.

## How it showed

A server whose writes had stalled for some seconds got no tenants for 90 s. The next time it got none
for five minutes, however long ago the first was, and even if it was the only server left.

## The cause

A server without tenants wrote nothing, so [fixed rests](a-passing-stall-kept-a-server-out.md) stood
in for evidence.

## The fix

The server repeats [a trial](../verdicts-end-with-their-evidence.md), and is well once that passes. Until
then it is the last resort for a silent server's tenants.

## The test

`a_stall_outlasts_its_tenant_and_ends_with_the_fault`, in the server's `health_report.rs`, and the
controller's `placement/tests/stalls.rs`. Two tests there demanded the rests. They now demand that the
server stays out while its trials fail, and no longer.

## What it cost

The trials' traffic, while the fault lasts.
