# A late drain, fill or removal undid a later one

## Who found it

A reading of the controller's requests, by a model.

## How it showed

A server was drained and then filled. A copy of the drain's request arrived afterwards, and drained
it again. A late fill or removal could do the like.

## The cause

A server's duty has no version, so a late request looked like a fresh one.

## The fix

Each of the three needs [a ticket](../tickets.md), and uses it up.

## The test

`a_late_drain_removal_or_fill_does_not_undo_a_later_one` (`promises`).

## What it cost

Each takes one redirect.
