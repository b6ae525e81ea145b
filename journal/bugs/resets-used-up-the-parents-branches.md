# Resets used up the parent's 1,000 branches

An independent test of the operator's tools, by a model, found this.

## How it showed

Ten branches were reset 990 times within the grace period, which hourly resets do in four days. Every further reset or branch of the parent was a `conflict`.

## The cause

Each state that a reset replaces is kept, and so stays among the parent's borrowers. The parent's index lists at most 1,000 of those.

## The fix

In a full list, a borrower whose name has borrowed again makes room. Its key under `borrowers/` stands for it, as it already did for the branches of a name's earlier
tenants (rule B7). The limit so counts names.

The test of that older case had filled the list with one name's generations. It now uses 1,000 names, and asserts the same.

## The test

`rule_b7_the_earlier_loans_of_a_name_make_room_for_branches_and_keep_their_layers`.

## The cost

Once the list has been full, a loan takes one more PUT, and each of the parent's sweeps one more LIST. A sweep reads every kept state that borrows, which can now be more than 1,000.
