# Two resets that named each other's branch stopped both

Independent tests of the operator's tools and of a record of clients, by models, both found this.

## How it showed

`reset blue --parent green` and `reset green --parent blue` ran together. Neither branch answered for 20 s, and the commands' retries collided again, for minutes.

## The cause

A reset stops its tenant, and then waits for a loan from the parent's owner. Each had stopped the other's parent.

## The fix

The leader does not begin a reset while the parent has a change under way. In any cycle, the last request finds one. It is `unavailable`, so the library repeats it,
and the resets are made one after the other.

## The test

`two_branches_that_are_reset_to_each_other_do_not_wait_for_each_other`.

## The cost

None. Such a reset had to wait for its parent anyway, and now does so without stopping its own tenant.
