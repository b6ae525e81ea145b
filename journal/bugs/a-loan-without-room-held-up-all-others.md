# A loan that had no room held up all others

## How it showed

It was found by reading, and then shown on one host. While one tenant kept asking for a loan that the process had no room for, another's append, which needed a tenth as much, was refused as `overloaded`.
One token can both keep that memory and ask for that loan.

## The cause

Loans went strictly in turn. Once [a loan had to wait for room](client-bounds-added-up-to-more-than-the-budget.md), the first in the queue could stay there for ever.

## The fix

A tenant that has lacked only room for 2 s goes to the back of the queue (`tenant/src/write/overdraft.rs`).

## The test

`a_large_append_that_the_process_has_no_room_for_keeps_no_smaller_one_out`, in `tenant/tests/tenant/admission.rs`.

## What it cost

The largest append can be passed while the process is short of memory.

## What remained

The largest append of tiny records needs about 225 MB beside its entries. A server of 500 MB refused it for as long as one other tenant kept 96 MiB of frames unfinished. Such an append is now
[written through](an-append-without-room-was-never-taken.md).
