# Large appends took undurable log past its limit

## How it showed

With a limit of 1 MB and the store down, two tenants each appended 570 KB, and both appends were taken. With `--max-undurable-mb`, the
excess could be 64 MiB for each append that was in progress.

## The cause

Back-pressure looked only at the log that tenants held already. An append was charged after it had been inserted, whatever its size.

## The fix

An append is charged before it is inserted, and only if it fits under the limit (`write/admission.rs`). Otherwise it is held. Log is
usually flushed at half of the limit, so an append that needs more than the other half asks for further flushes while it waits.

An append that is larger than the whole limit can be neither split nor refused. At first it passed the limit, and it is now [written through](an-append-without-room-was-never-taken.md).

## The test

`large_appends_in_an_outage_keep_undurable_log_within_its_limit` in `tenant/tests/tenant/limits.rs`, and
`appends_that_arrive_together_keep_undurable_log_within_its_limit` and `an_append_of_nearly_all_the_undurable_log_has_room_made_for_it`
in `admission.rs` beside it.

## What it cost

An append that does not fit now waits. `tidewell_undurable_bytes` includes the appends that are being inserted.
