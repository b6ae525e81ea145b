# The bounds on what clients can keep added up to more than the budget

## How it showed

In an outage of the store, forty tenants filled both ports, the budgets for waiting requests and that for large requests. A server with
a budget of 500 MB reached 521 MB. On paper the bounds came to 608 MB there, and to over the budget up to about 1,000 MB.

## The cause

Each bound was a share of the memory, chosen by itself, and that for large requests cannot be less than 192 MiB. Decoding a JSON body was
charged to nobody: a body of 95 MiB added 230 to 290 MB, because its text, its list of changes and its log existed side by side.

## The fix

Clients get four fifths of the memory in all (`server/src/config.rs`). Large requests come first, so that the largest valid one always fits, and
waiting requests and connections divide the rest. The last fifth is for the process itself and for the tenants' budgets, which the reclaimer cuts when memory is short.
That cut now also applies to large requests, on servers of 500 MB or more. The largest are refused as `overloaded` while it lasts.

A JSON append is turned into log one change at a time, and its text is freed as it is read (`protocol/src/json_log.rs`). The same bodies now add 100 to 150 MB,
of which all above 100 has been freed and is not yet returned to the kernel. The forty tenants now reach 435 MB.

The last fifth holds neither the tenants' budgets uncut, nor [the loan for the largest append](one-append-passed-the-memory-budget.md). With clients near their bounds, that
loan took the server to 521 MB. So a loan now waits until the process has room for it, and what it has yet to take counts towards the cut.

With a full log, the figures still come to 535 MB on paper. The cut begins at about 400 MB, and stops all of those but
connections. So what remains rests on the allowance for a connection being above what any was seen to keep.

## The test

`all_that_clients_can_keep_at_once_fits_in_the_least_budget`, in `server/src/config.rs`, and `decoding_the_largest_body_does_not_take_its_size_again`, in
`tidewell/tests/access/memory.rs`. For the loan, `a_loan_waits_until_clients_have_left…`, in `tenant/tests/tenant/admission.rs`. The fuzzer of bodies checks that the new decoder gives the same log as the old one.

## What it cost

| `--memory-mb` | Binary connections | HTTP connections | Each budget for waiting requests |
|---|---|---|---|
| 500 | 1,033, from 1,907 | 124, from 381 | 18 MB, from 31 |
| 2,000 | 7,275, from 7,629 | 873, from 1,525 | 125 MB, as before |
| 8,000 | as before | as before | as before |

On a busy machine, JSON bodies of 95 MiB took 1.2 to 2.3 s, where they had taken 0.9 to 1.5 s. A refusal of a wrong change now names its line and column, and not its entry's position.

An append that needs a loan is held, and then refused as `overloaded`, for as long as the rest of the process leaves no room for it. At 500 MB, the worst shape needs over 200 MB.

## Attempts to break it

[An independent attack](../attack-on-memory-and-shares.md) reached 484 MB of 500 and 1,927 of 2,000, and found the new decoder to agree with the old. It found two ways in which the cut and the loan shut others out.
