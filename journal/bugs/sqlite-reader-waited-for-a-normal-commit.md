# A reader waited for the PUT of a NORMAL commit

## How it showed

A model's review of the manual found that it promised readers no wait for a PUT, and also said that they have others'
`NORMAL` commits saved. A test showed the wait: while the store held that PUT, a query failed with an I/O error.

## The cause

A reader must see every confirmed commit, and nothing that can be lost. A commit that was confirmed early was both.

## The fix

[Every commit is now durable before it is confirmed](../sqlite-confirms-only-durable-commits.md). A reader
waits only beside a writer with an earlier version of the extension.

## The test

`a_full_commit_that_waits_hides_no_normal_commit_below_it`, in `crates/tidewell/tests/sqlite/undurable.rs`, now demands
the answer while the PUT is held.

## What it cost

A commit under `NORMAL` or `OFF` waits for a PUT.
