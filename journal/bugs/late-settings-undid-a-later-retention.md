# A delayed request for settings undid a later retention

## How it showed

`tidewell tenant retention t --keep 2s` lost its connection, repeated its request, and succeeded. `--keep 30d` then succeeded too.
When the first copy of the first request arrived at last, the retention was 2 s again, and history that had been written under a
confirmed 30 days was erased. An independent tester of the operator's procedures found it.

## The cause

`POST /settings` replaced the settings on no condition, so nothing told a late copy from a new request.

## The fix

The owner has a *ticket* for each tenant. It starts at a random number with each attach, and changes whenever settings are proposed,
even if they are the same. A request that names another ticket changes nothing, and is redirected to one that names the present ticket.
As with [a deletion](a-late-deletion-deleted-the-next-tenant.md), a sender that has given up follows no redirect. The ticket is compared under the
lock that orders commits, so a request that waits inside the server is covered too.

The library starts with `ticket=0`, which is never valid. The controller adds that to its redirect, since whoever follows one redirect will follow another.
So `curl -L` is protected without a change.

Naming the settings that are to be replaced would not do: in the case above they were 30 days both times.

## The tests

`late_settings_from_the_library…` and `late_settings_that_went_through_the_controller…` (`promises`) note each request that one change sends, and deliver it again after a later change.

## What the fix cost

One more round trip for each change of settings, and a new parameter, which an earlier server ignores. The index is unchanged.

## What remains

A request that is sent straight to the owner without a ticket is obeyed as before, and an earlier library sends just that. Its late copy has the same
bytes as a new request, so a server could only refuse both. A redirect is no way out, since that library follows none from an owner, and would never
change settings again. `late_settings_without_a_ticket…` shows it.
