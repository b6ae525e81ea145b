# A name's generation fell after a forced deletion

## How it showed

A tenant had answered in generation 9. Its index was damaged, the records were lost, and it was deleted by force. The
next tenant of the name began in generation 3, which a client that had seen 9 would never accept.

## The cause

With the root unreadable and the records gone, only the names of the objects showed any generation. An attach that
writes no layer leaves no object.

## The fix

If the root is missing or unreadable, the forced tombstone's generation is at least the Unix time in milliseconds. No
name goes through a generation in each millisecond, so that also holds for a second forced deletion. If the clocks have
been set back by more than the time since the first, the second is as it was before: above the records and the objects.

## The test

`a_forced_tombstone_is_above_the_generations_that_wrote_no_object`, in `remote/tests/remote/deletion.rs`.

## What it cost

After such a deletion, the name's generations and incarnations have 13 digits. No format changes.

## Attempts to break it

An independent review read the fix, and ran the original case again together with the later changes. It found no gap.
