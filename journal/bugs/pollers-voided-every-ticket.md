# A client that polled for a name kept it from being created

## Who found it

An independent test of [the tickets](../tickets.md), by a model.

## How it showed

With a slow object store, a creation or a branch was redirected again and again while another client
asked for the name.

## The cause

Each attempt read the tombstone or flushed the parent before its ticket was checked, and a denial
voided the ticket meanwhile.

## The fix

A request with the present ticket waits for nothing in the store. It skips the read, since every job
now voids the ticket too, and the redirect carries the branch point that is already durable.

## The test

`a_redirected_branch_waits_for_no_read_or_flush_before_it_uses_its_ticket` (`promises`).

## What it cost

Nothing.
