# A tenant that has moved takes new appends beyond its limit

## Who found it

An independent test of the engine at high rates, by a model.

## How it showed

A nearly empty tenant with a limit of 30 MB was migrated. It wrote 16 MB, a compaction took it to 31
MB, and it then took new appends up to 46 MB.

## The cause

`SizeLimit::new` treated all the room at the attach as log that an earlier owner may have
acknowledged, up to `--max-undurable-mb`.

## The fix

[Images no longer count](../soft-limits.md), so no compaction uses up the room that a new owner inherits. That owner still takes
so much WAL, and the overhead of its layers can take the tenant past the limit.

## The test

`images_do_not_fill_a_tenant_and_a_successor_inherits_no_room_that_has_been_used`. The script that found the bug filled its tenant by images, which
no longer happens, so it is gone.
