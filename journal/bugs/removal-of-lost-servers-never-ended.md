# The removal of lost servers never ended if a deletion waited on each

## Who found it

An independent test of the controller and failover, by a model.

## How it showed

Two of three servers froze for good, and a user asked to delete one tenant of each. `node remove`
moved their other tenants, and then waited for ever.

## The cause

A removal makes planned moves, and those leave a tenant alone while it is being changed. Only a
failover moved such a tenant. None came, because the two servers still had tenants, and so counted as
a majority that was out of sight.

## The fix

The tenants that a planned move cannot take are failed over, if their server is silent and is being
removed. That covers commits and purges too. The waiting deletion is answered `unavailable`, as in
any failover, and can be repeated.

## The test

`lost_servers_are_removed_although_a_deletion_waits_on_each`, in the controller's
`placement/tests/failover.rs`.

## What it cost

Nothing.
