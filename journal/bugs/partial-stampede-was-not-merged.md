# A stampede on a part of a layer was not merged

## How it showed

The table of an evicted layer of 256 MB was in memory, and 5,000 reads hit two fifths of its pages. The server made 1,300 to 1,700
requests of the store, where a stampede on the whole layer takes 12.

## The cause

A crowd was either worth all of the layer's missing extents or none. The readers of one extent speak for two at most, so a crowd on
less than half of the layer was never worth it, however large. Its extents came only as downloads that warm the disk, a few at a time,
and the other readers asked for their own ranges meanwhile.

## The fix

Once a crowd has stopped growing and is not worth the whole layer, the extents for which 16 or more readers wait are downloaded for
them (`cache/src/fetch/fetcher.rs`). The server waits for that moment so that a crowd which is still spreading gets one download of
everything. The same case now takes 8 to 18 requests, for 0.43 times the layer.

## The test

`a_stampede_on_a_part_of_a_layer_shares_one_download_of_that_part`, in `cache/tests/cache/stampede.rs`.

## What it cost

A crowd of 32 or more that wants one page of a large layer now waits for that page's extent of 8 MiB, and not for its block alone.

## Attempts to break it

An independent review found that the fix had caused a bug. If the disk had no room for the extent of a crowd of 40, that paused all downloads of the layer, and a stampede
of 5,000 readers then made 4,137 requests. A refused part now pauses only downloads of parts (`crowds_on_one_extent…`).
