# A delayed deletion that named no incarnation deleted the next tenant

## How it showed

A `DELETE /v1/tenants/T` was delayed on its way to the controller. Its sender gave up, repeated it, and created T again. The first
request then arrived, and deleted the new tenant.

## The cause

A request without `incarnation` meant whichever tenant had the name when it arrived.

## The fix

Such a request deletes nothing. The controller redirects it to one that names the present incarnation. A sender that has given up
follows no redirect, and the second request is safe however late it comes. A sender that still waits deletes a tenant that existed during its call.
The library and the command line name the incarnation themselves, and the Python example and the console delete nothing.

Nobody may know the incarnation of a tenant whose index is unreadable. So a forced deletion that names 0, or finds no confirmed route, is
redirected to one with a ticket. The ticket is a hash of the leader's term and of the name's last creation and tombstone, and one that is out of date is only redirected again.

## The test

`http::a_deletion_that_names_no_incarnation_and_comes_late_spares_the_next_tenant`.

## What the fix cost

One more round trip, and a change of the protocol: a caller that neither names the incarnation nor follows redirects gets 307, and deletes nothing.
A caller that uses force must follow redirects in any case.

## Attempts to break it

The first fix left one case: a delayed `incarnation=0&force=true` deleted a later tenant whose index was unreadable too. An independent review added
the ticket, and `operator::a_forced_deletion_that_comes_late…`, which also loses the records in between.
A second review found that a ticket which was given while the name was free stayed valid for its next tenant. The ticket now changes with each
creation too (`a_ticket_that_was_given_for_a_free_name…`), for which the leader keeps one number in memory for each name that it has created.
