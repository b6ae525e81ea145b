# A hundred SQLite locks pass for a commit, and readers then wait for the store

This is open.

## How it shows

An independent tester found it. While the store was down, one connection ended 60 write transactions that changed nothing. Another's `SELECT` then failed until the store was back, although all its pages were local. No answer is wrong.

## The cause

Commits are at multiples of 100, and each entry that takes, renews or gives up the lock has the next position. So a long run of those reaches a commit's position. A reader goes by the marks alone, and has every commit saved before it reads.

## What a fix would take

A lock cannot skip that position, since any position above it says that there may have been a commit. The stamp would have to name the last real commit, and a reader would have to trust a page that is not durable. That was not built.

## The test

`many_commits_that_change_nothing…`, in `tidewell/tests/sqlite/endings.rs`, is expected to fail.
