# A page that was not a listing was taken for an empty one

## How it showed

It was found by reading, and then shown with a gateway that answers 200 and HTML. With lost records, the census would have
denied every tenant, and `scrub` would have found nothing wrong.

## The cause

Every field of both decoders had a default.

## The fix

`store/listing.rs` decodes both kinds of page. It requires S3's root element, `IsTruncated`, and a way to go on if the page
is not the last.

## The test

`a_page_that_is_not_a_listing_is_not_an_empty_one` (`remote`).

## What it cost

Nothing.

## Attempts to break it

An independent review had a gateway keep the store's headers and replace each listing of objects with one of eight bodies:
HTML, JSON, nothing, an S3 error, a cut page, a listing of buckets or of uploads, and a truncated page with no token. `scrub`
failed on each. A controller without records answered `unavailable`, and found the tenant once the listings were true.
