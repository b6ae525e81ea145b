# An outage of the store refused lists that needed no store

## Who found it

An independent test of the fixes to the budgets, by a model.

## How it showed

While the store hung and the same caller read evicted pages, most requests for a list of 300 changed
pages were `overloaded`.

## The cause

The [first fix for such lists](lists-of-changed-pages-passed-the-memory-budget.md) charged their
answers to the budget for active reads, which the waiting reads had filled.

## The fix

They are charged to the budget for sockets, in which nothing waits for the store.

## The test

`reads_that_wait_for_the_store_leave_room_for_a_long_list_of_changed_pages` (`tidewell`, `access`).

## What it cost

Nothing.
