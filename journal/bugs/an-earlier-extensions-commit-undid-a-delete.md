# An earlier extension's resent commit undid a later `DELETE`

## Who found it

An independent test of the clients, by a model.

## How it showed

An earlier version confirmed an `INSERT` under `NORMAL`, and was paused while the owner restarted.
This version confirmed a `DELETE` of that row, which found nothing. The resend then brought the row
back.

## The cause

When [every commit became durable](../sqlite-confirms-only-durable-commits.md), a commit of no
change stopped displacing lost commits. Earlier versions still make those during a rolling upgrade.

## The fix

The stamp names its attachment again. A commit of no change makes an empty entry if it is the first
under that attachment.

## The test

`a_commit_of_no_change_displaces_what_an_earlier_version_could_resend` (`tidewell`, `sqlite`).

## What it cost

The displaced commit is lost, and its writer gets an I/O error, as its version documents.
That first commit waits for a PUT. Any commit of no change may read the stamp.

## What remains

A full tenant refuses the empty entry, and the commit is confirmed without it. By the code, the
resend can still undo it if the tenant has room by then. An empty drop in its place [made concurrent
transactions fail](sqlite-idle-commits-race-on-a-full-tenant.md).

## The removal of the fix

The empty entry served only extensions from before 0.2.0, so 0.3.0 has removed it, with the stamp's field and the
test. Readers also no longer save the commits that such an extension has confirmed early. The upgrade steps say to
close its connections first.
