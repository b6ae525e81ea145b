# An empty page ended a listing, or stopped it for good

## How it showed

S3 may answer with no keys and a continuation token, as it does among many delete markers. Sweeps, purges and the
controller's census then failed for ever, and `scrub` called a bucket sound that had lost an index.

## The cause

The client dropped the token and went by `start-after` alone. `scrub` took an empty page for the last.

## The fix

`Bucket::list` takes and returns the token, and `Store::list_page` follows it until a page has keys or is the last. Every
listing goes through that function. Listings of uploads follow the store's markers.

## The test

`short_and_empty_pages_neither_end_a_listing_nor_stop_it` and `an_empty_page_hides_no_lost_index_from_a_scrub` (`remote`).
The simulation and the history check both have short and empty pages.

## What it cost

Nothing.

## Attempts to break it

An independent review read the fix and repeated the original cases, which held.
