# A page was readable before its audit

The design of [the audit](../auditing-new-layers.md) listed this gap, and a later review of the known bugs ranked it as a wrong answer.

## How it showed

It takes another bug, or a fault in memory, that makes an image job build a wrong page. With such a loss planted, a read returned the
wrong page while the job ran. The audit then refused the job and emptied the cache, but a cut of a long chain could by then have made
the page durable.

## The cause

The job put each page into the page table as it built it, and was audited 16,384 pages later.

## The fix

The job keeps the bases that it has made until the audit of their range has passed. They lie in the page table's arena, so they
count as cache. A range now also ends once those bases take 2 to 8 MiB, by the job's share of memory. The audit keeps copies of the
small tables that it loads, so that the shorter ranges do not load them more often.

Keeping all 16,384 pages would have taken up to 128 MiB for each job. A flag on each base would have put a test into every read.

## The test

`a_page_of_refused_images_is_never_read`, in the engine's `tests/tenant/audit.rs`.

## What it cost

A job that replaces cached pages is audited up to 64 times as often, and each audit looks each input's table up once more.
