# A delayed request for a horizon erased the next tenant's history

## How it showed

A `POST /v1/tenants/T/horizon` that was sent straight to the owner, and named no incarnation, was delayed past a deletion and a new creation of T.
It then raised the horizon of the new tenant. An independent tester of the clients suspected it, and the test below reproduced it.

Tidewell's own clients were safe: the library and the command line name the incarnation, and the Python example and the console raise no horizon.
So was a request through the controller, which only redirects it to one that names the incarnation.

## The cause

To a server, a request without `incarnation` meant whichever tenant had the name when it arrived.

## The fix

As with [a deletion](a-late-deletion-deleted-the-next-tenant.md), such a request changes nothing, and is redirected to one that names the present
incarnation. A sender that has given up follows no redirect.

## The test

`http::a_horizon_that_names_no_incarnation_and_comes_late_spares_the_next_tenant` (`promises`).

## What the fix cost

A change of the protocol: a caller that asks the owner directly, and neither names the incarnation nor follows redirects, gets 307 and raises nothing.

## What remains

A server still takes its other requests without `incarnation` to mean the present tenant, so a direct caller [should add it](../../docs/http-api.md).
Of those, only [settings without a ticket](late-settings-undid-a-later-retention.md#what-remains) can erase history.

## The attack on the fix

An independent tester asked in eight ways on eight clusters of mixed versions, with and without TLS, and found nothing.
