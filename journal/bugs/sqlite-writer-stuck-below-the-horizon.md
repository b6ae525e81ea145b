# A SQLite writer that slept past the horizon failed every read of the present

## How it showed

A `NORMAL` writer was paused while another wrote and the horizon passed its commit. Every statement then failed with
`below_horizon`, and nothing said what to do.

## The cause

To learn the fate of its commit, the writer reads the history at that position. It retried that read for ever.

## The fix

An expired history leaves the fate open. A commit that was confirmed is then reported as possibly lost, with the advice
to open the database again.

## The test

`endings::a_writer_whose_commit_has_expired_unheard…`, in `crates/tidewell/tests/sqlite`.

## What it cost

Nothing.

## Attempts to break it

An independent review read the fix and ran the original case again, and found nothing.
