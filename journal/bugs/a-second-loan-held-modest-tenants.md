# A second loan in an outage of the store got modest tenants refused

## How it showed

An independent tester of [an earlier fix](a-stuck-memtable-kept-the-overdraft.md) found it, on a server of 500 MB whose store was down for 150 s. 4,000 tenants appended 20 bytes every 5 s, and four others kept sending appends of 31 to 62 MB.
In four runs, 8,000 to 16,674 of the 120,000 tiny appends were refused as `overloaded`, and the budgets were cut by 53 to 65%. Before that fix, none was refused in four runs.
The peaks were 401 to 416 MB, and all log became durable.

## The cause

In an outage every lent memtable becomes overdue, so a second append was written through beside it, although the store could not take that either. The second loan kept its entries and the memory that it had been promised,
for the whole outage if no other tenant asked for it. The other large senders' frames arrived on top of that. The process then cut the budget for log below what was in use, which holds every tenant.

## The fix

The server takes the store to be down for writes once 32 in a row have failed, whoever made them. In that state no second loan is granted (`tenant/write/overdraft.rs`).
One that was granted earlier is given back even if nobody asks for it, once the store has also failed to take an empty layer of its tenant (`tenant/write/write_through.rs`).

One tenant's stuck uploads do not keep the server in that state. After three failures it tries the store out with a write of its own, and any answer ends the run.

## The test

`no_second_loan_is_granted_while_the_store_is_down` and `a_second_loan_is_given_back_in_an_outage…` (`tenant/tests/tenant/stuck_loan.rs`). On the real server, none of the 120,000 tiny appends was refused in four runs, and no cut was seen.
The peaks were 391 to 407 MB. Beside one tenant whose requests were held, the large append of another still got in.

## What it cost

An upload with a second loan begins again after an outage, and its writer must send the append again. No format or frame has changed.

## What remains

The fix does not cover a store that takes small writes and no tenant's layers. The server does not count that as an outage, and still grants the second loan.
An independent tester had every request under `objects/` hang. In two runs of five, 4,000 and 16,000 of the 120,000 tiny appends were refused as `overloaded`, and none in five runs before there were second loans.
Memory stayed within the budget, and all log became durable. The second loan stays, since without it one tenant's stuck upload blocks the large appends of healthy ones for as long as it lasts.
`no_second_loan_is_granted_while_the_store_takes…` is expected to fail.

That ended with the overdraft itself: see [entries-in-parts.md](../entries-in-parts.md).
