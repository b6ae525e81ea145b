# One tenant's stuck upload kept the overdraft from all others

## How it showed

While the store took no uploads of one tenant whose append was being [written through](an-append-without-room-was-never-taken.md), every other tenant's append that needed the overdraft was refused as `overloaded`.

## The cause

There is one loan, and an upload kept it until it ended.

## The fix

A second loan would take memory that a small server does not have, so the first is given back. To end every upload that takes long would let two slow ones end each other for ever, so the server first asks the store.
Once an upload has lasted 10 s and another tenant wants the loan, it uploads an empty layer beside it. If that is not taken within 10 s either, the upload ends and its memory is freed.

Copies of the append then wait, with no loan, until the store takes an empty layer of that tenant. So a tenant that stays stuck is in the way once for each append that it tries. The second 10 s double each time that a tenant gives a loan back,
until one of its uploads is finished. So a store that is slow even with empty layers takes the append in the end.

## The test

`a_large_append_gets_in_beside_one_whose_upload_is_stuck` and `a_stuck_upload_whose_writer_insists…` in `tenant/tests/tenant/write_through.rs`. `slow_uploads_do_not_end_each_other_for_ever` guards the doubling.

## What it cost

One small PUT every 10 s of an upload that others wait for. Those layers are orphans until the next sweep. An upload that has given way begins again from the start.

## What remains

Others wait for 20 s before the first upload gives way. A store that takes a tenant's empty layers and never its large ones looks like a slow one, so that upload keeps the loan.

## Attempts to break it

An independent tester sent appends of up to 63 MB at `--memory-mb 500`, under holds of the store that rotated. All 174 got in, the slowest in 34 s.
The same tester ran mixed faults with 18 kills at `--memory-mb 500`. All 4.4 million pages that were read were exact, and the peak was 446 MB.
The tester also found that [a lent memtable whose upload is stuck](a-stuck-memtable-kept-the-overdraft.md) still kept the loan.
