# Two commands for settings undid each other

## How it showed

An independent test of the controller, by a model, found it. `tenant limits` and `tenant retention` ran together, and both succeeded. A confirmed retention of 30 days was gone, and history expired.

## The cause

Each command read all settings and wrote all back, without the version that it had read. After a `conflict`, the library sent the same stale settings again.

## The fix

`Tenant::update_settings` names the version that it read. After a `conflict` it applies the caller's function to the newer settings. `tenant retention` fails if that would shorten a retention that its user has not seen.

## The test

`commands_for_limits_and_for_the_retention_that_overlap_both_hold`, in `crates/tidewell/tests/promises/names/repeats.rs`.

## What it cost

`tenant limits` now commits even if the limits are in force already, so that no delayed request can undo them.
