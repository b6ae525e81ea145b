# A branch with 1,000 kept states never expired

An independent test of the core, by a model, found this.

## How it showed

A branch was restored 1,000 times within the grace period, and then given an expiry. Long after that time it was still served.

## The cause

An expiry is an ordinary deletion, which keeps the branch's state. The name's list of such states was full, so the owner never reported the branch as due.

## The fix

A branch whose list is full takes no expiry. A branch that has an expiry takes no restore or reset that would fill the list. Both are a `conflict`.

A branch that an earlier version left in that state is deleted once its oldest state has expired.

## The tests

`a_branch_takes_no_expiry_while_its_deletion_would_be_refused` and `no_restore_takes_the_last_place_in_that_list`.

## The cost

A branch with an expiry keeps 999 earlier states, and not 1,000.
