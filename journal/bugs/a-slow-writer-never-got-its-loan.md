# A writer that was slow to send again never got its loan

## How it showed

It was found by reading, and then shown on one host. Other tenants kept the overdraft busy, and a writer that waited 2 s, as the library's does, took 10 s to send its append again. It was refused every time.

## The cause

A tenant lost its place in the queue for loans 5 s after it had last asked. Below 13 MB a second, the largest append takes longer than that to arrive, so each attempt began at the back.

## The fix

After those 5 s the others pass a tenant, but it keeps its place for four hours (`tenant/src/write/overdraft.rs`). When it returns, it waits only for the loan that is out, and for tenants that asked before it.

## The test

`a_large_append_that_is_slow_to_be_sent_again_is_not_passed_for_ever`, in `tenant/tests/tenant/admission.rs`.

## What it cost

The queue keeps one entry for each tenant that was refused in the last four hours and has not come back.
