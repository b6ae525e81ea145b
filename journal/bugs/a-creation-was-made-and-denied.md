# `tenant create` made a tenant, and denied it

## How it showed

An independent test of the fixes for repeated requests, by a model, found it. A deletion followed at once, and the command ended in `no_such_tenant`.

## The cause

The command read the new tenant's state, and passed that read's refusal on. `tenant migrate` did the same.

## The fix

Both report such a failure as `unavailable`, and say that the change was made.

## The test

`the_command_that_created_a_tenant_does_not_deny_that_when_it_is_deleted_at_once`, in `crates/tidewell/tests/promises/names/repeats.rs`.

## What it cost

Nothing.
