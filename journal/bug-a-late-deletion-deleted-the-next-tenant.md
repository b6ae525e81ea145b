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

One case is left. A forced deletion of a tenant whose index is unreadable and whose incarnation nobody knows names 0. If it is
delayed, it can delete a later tenant of the name, but only one whose index is unreadable too.

## The test

`http::a_deletion_that_names_no_incarnation_and_comes_late_spares_the_next_tenant`.

## What the fix cost

One more round trip, and a change of the protocol: a caller that neither names the incarnation nor follows redirects gets 307, and deletes nothing.
