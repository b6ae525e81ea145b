# `tidewell up` took its cluster down once nobody read its reports

## How it showed

An independent tester of the operator's tools closed the standard error of `tidewell up`, as a pipe into `grep -m1` or a closed terminal does, and then killed a server. `up` panicked, and the kernel killed all its children.
Durable log was safe, but the rest was not flushed.

## The cause

`up` reported with `eprintln!`, which panics if it cannot write.

## The fix

It ignores a report that it cannot write, as the other roles do.

## The test

`it_restarts_a_child_and_stops_in_order_although…` in `tidewell/tests/cli/up.rs`.

## What it cost

Nothing.
