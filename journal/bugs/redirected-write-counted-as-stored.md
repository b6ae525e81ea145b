# A write that never reached the store counted as stored

## How it showed

While the store was away, a proxy redirected every request to a maintenance page by 303. The flush was reported durable, and
its log was gone after a restart. A gateway's own 200 with an ETag did the same.

## The cause

The HTTP client follows redirects, and a 303 turns a PUT into a GET. Any 200 with an ETag was believed.

## The fix

A reply that came by way of a redirect is unsettled. So is a success without `x-amz-request-id`, or a write's reply that does
not repeat its checksum, once the store has been seen to send that header. The probe shows that before any data is
written. Reads are judged too, so a maintenance page is not taken for a damaged index.

The probe begins with a listing, whose body shows whose it is. Without that, the history check found a server that started
behind such a gateway, took its 200 for a store that ignores conditions, and exited.

On a store that sends neither header, a listing must show the ETag that the reply to a PUT or a HEAD gave.

## The test

`a_redirected_request_settles_nothing`, `a_gateways_own_page_is_neither_an_object_nor_a_receipt` and
`a_write_is_not_confirmed_by_a_store_that_has_stopped_verifying_it`, and `a_gateways_page_does_not_make_a_good_store_look_bad`
(`remote`). The history check has such a gateway.

## What it cost

If a store or a proxy stops sending one of those headers, running servers cannot use it until they are restarted.
On a store that never sends them, each PUT and each HEAD is followed by a listing.

## Attempts to break it

An independent review showed that on a store without those headers a gateway's 200 still confirmed a write. That led to the check by a listing, and to
`a_gateways_page_is_not_believed_although…`. Parts need no such check, since a completion with a gateway's ETag fails.
