# A server whose indexes filled its memory held appends until an operator acted

## Who found it

A review of the manual and the journal, by a model.

## How it showed

Ordinary growth filled one server's memory for indexes. Its appends were held for ever, even beside
an empty server.

## The cause

Rebalancing goes by estimated weights, in which every tenant takes the same memory. A full server need
not look heavier than the others.

## The fix

A server already reports the tenants that it holds, and why. While it holds any for index memory,
each round of rebalancing offers one in 64 of its tenants to servers that hold none: first the held
tenants, and then those that store most. A target refuses a tenant that would fill it beyond 7/8, and
the next round offers others. Pinned tenants stay, and so does a server's last tenant.

Counting each index in its tenant's weight would act sooner. But it needs a change of the reports, and
would leave a server full whenever the gap to the others is under 30%.

## The test

`tenants_leave_a_server_one_by_one…` in the controller's `placement/tests/room.rs`, and
`tenants_leave_a_server_whose_indexes_hold_its_appends` in `promises/room.rs`.

## What it cost

Reports are up to a second old, so one round more than necessary may be moved. `--rebalance-ms 0` turns
these moves off too.
