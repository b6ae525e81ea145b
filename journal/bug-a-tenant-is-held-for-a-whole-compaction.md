# A tenant with small layers is held for a whole compaction

This is open.

## How it shows

The independent promise check found a flooding tenant that took no log for 36 s with no fault, where it demands progress within 30 s. With `layer_bytes` of 64 KiB, up to 20 MB/s of log and a very busy machine, the longest hold was 105 s.
With 256 KiB it was 9 s. Nothing is lost, and the tenant goes on by itself.

## The cause

A tenant that outruns its compaction is held until its debt falls. A job commits only at its end, and one over such a tenant wrote about 3,700 layers, at about 25 a second.

## What a fix would take

A job would have to commit its output in parts, or write many small layers at once. Neither was built.

## The test

`a_tenant_that_outruns_a_slow_compaction…`, in `tenant/tests/tenant/compaction.rs`, is expected to fail. It makes the job long by a slow store.
