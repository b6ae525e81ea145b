# An old branch passed for a new one

## How it showed

An independent test of the fixes for repeated requests, by a model, found it. A fresh `POST /branch` without a position succeeded for an old branch with writes of its own.

## The cause

[The fix for a repeated request](a-repeated-branch-conflicted-with-itself.md) accepted a branch at any position.

## The fix

An older branch is accepted only if it has no log of its own. A repeat and a fresh request have the same bytes, so an untouched older branch still passes, and the answer gives its position.

## The test

`an_old_branch_with_log_of_its_own_does_not_pass_for_a_new_one`, in `crates/tidewell/tests/promises/names/repeats.rs`.

## What it cost

A repeat without a position is a `conflict` if both the parent and the branch have been written since.
