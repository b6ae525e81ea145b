# Pages under many layers kept more than their reads had reserved

## How it showed

Under 100 deltas, a page that waited for its loan kept 24 KB. Its request had reserved 2 KB for it, beside its buffer. So a tenant that keeps itself deep
made the budget for waiting reads hold about three times its size, and more at the greatest depth that back-pressure allows.

## The cause

A page notes a step for each layer that it needs before it borrows for their blocks, since the steps tell how much to borrow. The loan covers the steps, but nothing covered them during the wait for it.

## The fix

A read at a position that is over 16 layers deep reserves for the further steps when it begins to wait (`tenant/read/deep.rs`). At most 16 deep pages of one request are under way at once.
Otherwise one request of 256 pages would reserve most of a small server's budget, and keep other tenants' reads out.

## The test

`pages_under_many_layers_keep_no_more…` (`tenant`), by the allocator.

## What it cost

Fewer of a deep tenant's reads can wait at once: each page reserves about 350 bytes for each layer beyond 16, whether or not it needs that layer. Depth counts only up to 512.
