# A forced restore took a tenant's settings back to the backup's

## Who found it

An independent test of the operator's tools, by a model.

## How it showed

A branch's newest index was damaged, and the branch was restored by force. Its limit and its expiry were gone,
and 90 days of retention were 30, although several sound indexes had those settings.

## The cause

A restore kept the settings only of a live index, and a forced attach leaves a damaged one.

## The fix

The restore takes the settings from the index that [gives it the id](a-forced-restore-took-the-sources-id.md),
which is the newest undamaged one. At first it kept an expiry that still lay ahead. An independent test then
lifted one in the index that was lost, and the repaired tenant was deleted. So a forced restore keeps no expiry.

## The test

`a_forced_restore_keeps_the_last_known_settings` in the index's `tests/remote/backup/only_copy/ids.rs`, and
`testing/regressions/forced_restore_takes_settings_back.py`.

## What it cost

No request, since a forced change already read that index. It was not timed. A change of settings that only the
lost indexes had is lost with them. A branch's expiry must be set again.
