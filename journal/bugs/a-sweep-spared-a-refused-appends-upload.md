# A sweep spared the upload of a refused append

## How it showed

Seed 802 of the simulation waited in vain for sweeps to leave no orphan. One layer under a live owner was neither committed nor removed.

## The cause

An append that is [written through](an-append-without-room-was-never-taken.md) keeps its upload after a refusal, so that a copy can commit it.
It keeps it for as long as the slowest writer may take to send that copy, which is over two hours for the largest append. This writer had given up.

## The fix

A sweep that is asked for first ends an upload that no request waits for. The server's own sweeps are hours apart, and leave it alone.

## The test

`a_sweep_that_is_asked_for_removes_the_upload_of_an_append_that_nobody_sends_again` (`tenant`).

## What it cost

A copy that comes after such a sweep is uploaded again.
