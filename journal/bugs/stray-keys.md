# A stray key made `scrub` report loss, or stopped every creation

## How it showed

`objects/notes/todo.txt` made `scrub` report a lost index. `indexes//shop` failed the controller's census, so no tenant could
be created, and no log said why.

## The cause

`scrub` took a tenant's name from any key. The library failed a whole page for one key that is not a valid path.

## The fix

`scrub` counts only keys of the documented forms. Our own decoder of listings takes any text as a key. A server logs a census
that fails.

## The test

`stray_keys_are_not_lost_tenants_and_hide_none` and `a_stray_key_that_is_no_path_fails_no_listing` (`remote`).

## What it cost

`scrub` lists stray keys page by page, where it used to jump over them.

## Attempts to break it

An independent review read the fix and repeated the original cases, which held.
