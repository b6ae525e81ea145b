# A late branch took a new tenant of its parent's name

## Who found it

An independent test of administrative requests, by a model.

## How it showed

A request for a branch at an LSN was delayed. The parent was deleted and its name was used again.
The request then branched the new tenant.

## The cause

Only a branch at the newest position named the parent's incarnation.

## The fix

The client library looks the parent up once, and every attempt names that `parent_incarnation`. A
plain request gets it from its redirect. The body's `incarnation` would not do, because a repeated
call must still find its branch after the parent has gone.

## The test

`a_late_branch_does_not_take_the_next_tenant_of_its_parents_name` (`promises`).

## What it cost

Such a call makes one more request to the controller.
