# A tenant with small layers is held for a whole compaction

## How it shows

The independent promise check found a flooding tenant that took no log for 36 s with no fault, where it demands progress within 30 s. With `layer_bytes` of 64 KiB, up to 20 MB/s of log and a very busy machine, the longest hold was 105 s.
With 256 KiB it was 9 s. Nothing is lost, and the tenant goes on by itself.

## The cause

A tenant that outruns its compaction is held until its debt falls. A job commits only at its end, and one over such a tenant wrote about 3,700 layers, at about 25 a second.

One run of `scripts/check-independently heavy` with [bases and tails](../bases-and-tails.md) found 4,191 objects that outlived 90 s of sweeps, and a tenant that committed nothing for 113 s.
That is probably the same fault. A sweep must spare what a running job has uploaded, that check gives tenants layers of 64 KiB, and 4,191 layers at 25 a second take 168 s.
This comes from reading. That run's logs were not kept, and the check has not been run again.

## The fix

- A job's deltas stop counting against ingest in proportion to what it has read (`JobProgress`). So the tenant takes log at the pace of the job. Each job can hide at most its 128 inputs, so the depth stays bounded.
- A job uploads up to 22 small layers at once, within its memory. Its gain was not measured.
- The limit is 240 deltas of any size, where it was 60 large ones.

Committing a job in parts was not built. An image stratum covers every page at one position, so that would be a new format.

## The test

`a_tenant_that_outruns_a_slow_compaction…` is unchanged, and is now expected to pass. Its store takes 10 s for a request, and so gives the first bytes only after 24 s of timeouts.
With only blocks counted as progress, the tenant took log after 34 s, where the test allows 30. Tables count too now.
