# A cut that waited for the store kept the overdraft from other tenants

## How it showed

An independent tester of the fix for [slow reads](slow-reads-kept-memtables.md) found it. On a server of 500 MB, the store held one tenant's GETs. That tenant appended 37 MB, which got the overdraft,
and then 130 records to an evicted page. Although its large append became durable, another tenant's append of 37 MB was refused as `overloaded` for 30 s.

## The cause

The cut of that page's chain kept a view while it waited for the store, and so the lent memtable. It gave up only when its own, later memtable was flushed. Only clients' reads looked whether their view was in the way.

## The fix

A cut that waits looks every 250 ms whether its view keeps a retired memtable that is in the way, and then begins again with the current view (`tenant/write/inline_image.rs`).
As before, it ends if that view no longer has its own memtable. The job also no longer keeps the memtables whose cuts it has yet to begin.

## The test

`a_cut_that_waits_for_the_store_gives_up_the_overdraft…` (`tenant/tests/tenant/slow_reads.rs`). On the real server the other append now got in after 0.3 s.

## What it cost

Such a cut loses the work that it has done, at most once for each memtable that is retired meanwhile. No format or frame has changed.
