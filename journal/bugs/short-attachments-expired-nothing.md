# An idle tenant whose attachments were all short expired nothing

## How it showed

An idle tenant with an hour of retention changed its owner every 4 minutes. After nearly 7 hours, none of its history had expired.

## The cause

History expires only by time that its owners have [measured and saved](clocks-ahead-from-a-start-erased-history.md). An idle owner first saved it 5 to 10 minutes after its attach.

## The fix

Each attachment in a row that has ended without a commit halves that wait for the next, down to between 2 and 5 s. The first commit restores it. The attach counts those attachments in the floor markers, which it
lists anyway: each has left just one, and the markers stay until an attachment lasts long enough to sweep them.

The count decides only when measured time is saved. No wall clock has a part in it, and a wrong count cannot make history expire early.

Saving early in every attachment was rejected, since each restart would then cost a commit for every idle tenant. Saving at a detach would do nothing for crashes.

## The tests

`an_idle_tenants_history_expires_although_no_attachment_lasts_five_minutes` and `attachments_of_seconds_expire_nothing_early…`, in `remote/tests/remote/retention/measured.rs`.

## What it cost

At most one more commit for every two attachments, and none unless an attachment ended without one. After several restarts in quick succession, a server's idle tenants make their first commits closer together.
Such a tenant still keeps its history for several times its period, since most of its attachments save nothing.

## Attempts to break it

An independent review, by reading, found no way from the count to the measured time or the horizon. A tenant with no history left to expire still makes no commit.
