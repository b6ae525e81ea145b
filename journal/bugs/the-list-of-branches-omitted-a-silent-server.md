# The list of branches omitted those of a silent server

## Who found it

An independent review of the manual and the journal, by a model.

## How it showed

With one server down, `/v1/branches` succeeded without that server's branches.

## The cause

Only a tenant's server knows whether it is a branch. Servers reported only branches, so silence, and
a tenant that was still attaching, both looked like a tenant that is no branch.

## The fix

A server reports every tenant that it has, with its incarnation and any source. Each tenant for
which no server has answered is `unavailable`.

## The test

`a_branch_whose_server_is_down_is_named` (`promises`).

## What it cost

The internal answer has an element for each tenant. While any tenant has no owner, as when it is
damaged or being restored, only the partial form of the list is given.
