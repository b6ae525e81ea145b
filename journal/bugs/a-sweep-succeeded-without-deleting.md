# A sweep succeeded although it could delete nothing

## Who found it

An independent test of the operator's tools, and a review of the code, both by a model.

## How it showed

`tenant sweep` exited with 0 and left an orphan while the store refused deletions. It did the same
when a branch's index could not be read.

## The cause

The sweep counted such garbage together with the garbage that must merely wait, and its callers
ignored the count.

## The fix

The sweep also returns why garbage that was due is left. A requested sweep then fails as
`unavailable` with that reason, and the periodic sweep is repeated. The sweep after an expiry leaves
the rest to the periodic one, since a locked object would otherwise stop all later expiries.

## The test

`a_sweep_fails_if_the_store_refuses_a_deletion` and `a_sweep_fails_if_it_cannot_read_a_branch`
(`promises`).

## What it cost

A tenant with such garbage is swept every 15 to 30 minutes, at five listings each time. A client
repeats a requested sweep until its deadline.
