# A hundred SQLite locks pass for a commit, and readers then wait for the store

## How it shows

An independent tester found it. While the store was down, one connection ended 60 write transactions that changed nothing. Another's `SELECT` then failed until the store was back, although all its pages were local. No answer is wrong.

## The cause

Commits are at multiples of 100, and each entry that takes, renews or gives up the lock has the next position. So a long run of those reaches a commit's position. A reader goes by the marks alone, and has every commit saved before it reads.

## The fix

[The server now keeps the lock](../sqlite-group-commit.md), so a transaction that changes nothing writes no entry.

## The test

`many_commits_that_change_nothing…`, in `tidewell/tests/sqlite/endings.rs`.
