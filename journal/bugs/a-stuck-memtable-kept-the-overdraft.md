# A lent memtable whose upload was stuck kept the overdraft from all others

## How it showed

An independent tester of [an earlier fix](a-stuck-upload-kept-the-overdraft.md) found it, on a server of 500 MB. The store held one tenant's requests. That tenant made one append, of 53 MB of images or of 3 million tiny records,
which was acknowledged. Another tenant's append of 37 MB was then refused as `overloaded` for as long as the hold lasted, although its small appends were taken and saved.

## The cause

The earlier fix takes the loan back only from an append that is being written through. A memtable keeps its loan until it is freed and its layers are saved, or fit in half of the budget for log.
Its log has been acknowledged, so it cannot be dropped.

## The fix

A memtable's loan is *overdue* 10 s after its append was ingested. One other append at a time may then be written through beside it (`tenant/write/overdraft.rs`). Three rules keep that within the memory.

- The process must have measured room for it, as for any loan, and 100 MB more. The stuck flush may go on at any moment, and the layers of the largest append take less than that.
- The second loan is never for a memtable, so it takes at most 50 MB beside its entries. It is given back like any other if its own upload is stuck.
- Nothing else is lent until the second loan has ended, even if the first ends sooner.

## The test

`tenant/tests/tenant/stuck_loan.rs`. On the real server the other append now got in about 12 s after the stuck one, in both cases, at peaks of 228 and 275 MB.
In six further runs, three tenants kept sending appends of 37 to 62 MB beside eight small writers, while the store held some tenants' requests or all of them for a minute and then let them go.
The stuck appends were 53 to 62 MB of images or 3 to 4.4 million tiny records. The highest peak was 417 MB.

## What it cost

Beside an overdue loan, large appends are acknowledged only once they are durable, and each first waits 2 s. One that is being written through does not move to a memtable meanwhile. No format or frame has changed.

## Attempts to break it

An independent tester of this fix found that [a second loan in an outage of the whole store got modest tenants refused](a-second-loan-held-modest-tenants.md). The rest held in that tester's runs:

- Beside a stuck memtable, the peak was 453 MB of 500 in 13 rounds, and 1,919 MB of 2,000 in 3 rounds. No append was written through at 2,000 MB, so those rounds did not test the second loan.
- Under mixed faults, 3.15 million pages were exact.
- Around waiting cuts, 214,068 pages were exact.

## What remains

Others still wait for the stuck upload if the process lacks that room. At 500 MB they did beside a stuck memtable of 4.4 million tiny records, which is nearly the largest.
They also wait on a server that aims at under 400 MB, whose loans are not bounded by measurements. `a_large_append_gets_in_beside_a_stuck_memtable_with_little_room` is expected to fail.

A smaller reserve would move that point and not remove it, and would risk `--memory-mb`. To free the memtable would need another place for acknowledged log, and the local disk may be gone.

That ended with the overdraft itself: see [entries-in-parts.md](../entries-in-parts.md).
