# The open spill segment was read without its checksum

A review of the design, by a model, found this by reading.

## How it would have shown

A base that was read back while its segment was still in memory got a new checksum without a look at the old one. So a bit that had
flipped in that segment could reach a client, or a durable image.

## The fix

Every record of the spill log is verified in one place, wherever it comes from. A damaged one counts as lost, and the page is read
from the layers.

## The test

`a_record_that_is_damaged_in_the_open_segment_is_not_returned`, in the cache's `spill.rs`.

## What it cost

One CRC of a packed page, for a read that finds it in the open segment.
