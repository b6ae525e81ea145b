# Merges of small deltas passed the memory budget

An independent test of the engine with unusual WAL, by a model, found this.

## How it showed

Forty tenants each added to one counter 600,000 times, and were compacted at once. A server of 500 MB reached 1,130 MB. With 32 smaller
commits each and no request for a compaction, it reached 610 MB.

## The cause

A job was admitted for three times its stored input, on the assumption that this bounds its output. But those deltas compress to a few
hundred KB, and a merge writes a whole page after every 120 records. Images multiply their input too, when many pages get the same patch.
So do the decoded blocks of a job's inputs.

## The fix

A job that was admitted for less than a full share compares what it holds with that amount. If it holds more, it ends its turn and
queues for a full share, whose buffers are bounded whatever it writes. The merge of an inline run starts again with four times the
memory, and leaves the run to the queue if half of its pool is too little. The two cases then peaked at 210 and 211 MB.

## The tests

`merges_that_multiply_their_small_inputs_stay_within_the_memory_for_compaction` and its twin for images have a budget of 100 MB.
Without the fix they take 183 and 338 MB.

## What it cost

Such a merge writes the start of a layer twice, and such an image job leaves one small layer. Both queue twice. A merge of 32 inline
layers reserves 0.5 MB more, so fewer run at once.
