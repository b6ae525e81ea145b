# One failed read threw a whole compaction away

## How it showed

With the store away for 1 s in every 4, no job of over 3 s ever ended. One archived layer, which the store refused with 403, had the
same effect. Either way the tenant reached 60 deltas and took no more log, although all its flushes succeeded.

## The cause

A read gets four attempts, within about 0.1 s. A job passed that failure up, and was planned again from nothing. Only a `corrupt`
layer was noted as damage, so a layer that stayed `unavailable` was tried every 2 s for ever.

## The fix

A job repeats a failed load in place. After each failure it reads its tenant's index, and the failure counts only if that read succeeds.
So an outage of any length is waited out. Four failures that count end the job's [turn](long-compactions-stopped-all-others.md), which
frees its memory and keeps its uploaded layers. A layer that has ended three turns is noted as damage, and compaction goes on above it.
Since giving up loses the job's work, the job first waits for as long as that work has taken.

A compaction that an operator asked for has only that last allowance, so a short one still fails at once. Damage is tried again after 20 s,
and then at doubling intervals up to the former 10 minutes, each stretched by up to its own length. A layer whose parts the store has lost is
written again, which used to fail the job at its end.

## The test

`a_long_job_waits_out_every_outage…`, `a_long_job_keeps_its_work_while…` and `compaction_goes_on_above_a_layer_that_the_store_refuses…`
(`tenant`). The simulation archives layers, and demands that compaction catches up afterwards.

## What it cost

One read of the index for each failed load. A request to compact waits while the tenant's own job is waiting out an outage.

## Attempts to break it

An independent review had the store refuse every layer of a tenant for half an hour, but not its index. Compaction had caught up by itself 21 minutes after the
end (`compaction_catches_up_after…`). Until then [the depth had no bound](a-refusal-of-all-layers-let-depth-grow.md).
