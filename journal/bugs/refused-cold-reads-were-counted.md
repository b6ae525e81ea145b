# Cold reads that were refused counted as usage

An independent test of the data path found this, within an hour of the change that caused it (`cf84349f`). No release had it.

## How it showed

More cold reads arrived than may wait for a store that takes 0.5 s. For 8,192 pages that were answered, the tenant's usage counted 21,408. With a limit of
2,000 pages a second, such refusals also got 99 of 150 reads of a cached page refused as `rate_limited`.

## The cause

A read was counted, and charged to the tenant's rate, as it began. Every refusal had come before that, until reads of the store got
[a budget of their own](../admitting-misses.md). That budget is asked only when the bytes turn out to be missing, and the client sends a refused read again.

## The fix

A read that has to wait is counted when it ends, unless it was refused. A refused one gives its tokens back. The sample of hot pages still counts each attempt.
A read whose connection closes while it waits is no longer counted.

## The tests

`a_refused_read_counts_neither_as_usage_nor_against_the_tenants_rate`, in the engine's `store_admission.rs`, and the two scripts `refused_cold_reads_*.py`
in `testing/regressions`.
