# A tenant that has moved takes new appends beyond its limit

This bug is open.

## Who found it

An independent test of the engine at high rates, by a model.

## How it showed

A nearly empty tenant with a limit of 30 MB was migrated. It wrote 16 MB, a compaction took it to 31
MB, and it then took new appends up to 46 MB.

## The cause

`SizeLimit::new` treats all the room at the attach as log that an earlier owner may have
acknowledged, up to `--max-undurable-mb`.

## What a fix needs

No fix has been tried. The index would have to record that its owner made a last flush. After a
crash, resent log cannot be told from new, so each index would have to promise less.

## The test

`testing/known-issues/moved_tenant_is_not_full_at_its_limit.py` is expected to fail.
