# A damaged attach index passed for a rollback

## Who found it

An independent test of scrubs, usage and limits, by a model.

## How it showed

One bit of an old attach index was flipped, and a server returned after the tenant had changed
owners 40 times. The intact tenant became `corrupt`, while a deep scrub passed.

## The cause

The walk to the server's old receipt went through the oldest listed attach index alone, and stopped
if that was unreadable.

## The fix

The next attach index lists all but one of the same ancestors, so the walk uses the oldest that it
can read. It stops only if about 30 in a row are lost.

## The test

`a_damaged_or_lost_attach_index_is_no_rollback_for_an_old_receipt`.

## What it cost

A walk reads one more object for each damaged one.
