# A standby was torn by a power cut

An independent test of PostgreSQL, by a model, found this. The manual had a warning.

## How it showed

A standby on an ordinary disk kept half of an old page after a crash. It then lacked 38 rows, without an error.

## The cause

Our WAL had no page images, since a tenant tears no page. But other machines replay that WAL too.

## The fix

[Page images](../postgres-page-images.md) are on.

The test is `the_wal_has_images_of_pages_so_that_any_standby_can_recover`.

## The cost

That page has the figures.
