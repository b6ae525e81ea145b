# One change of settings was made twice

## How it showed

An independent test of the client library, by a model, found it. `set_settings` lost its answer, and an operator changed the settings again. The retry then put the first value back.

## The cause

The request named no version, so the owner redirected each retry to the version of that moment.

## The fix

All attempts name one version. After a lost answer, the call succeeds if the settings are the wanted ones, and otherwise reports an unknown outcome.

## The test

`settings_whose_answer_is_lost_do_not_undo_later_ones`, in `crates/tidewell/tests/promises/names/repeats.rs`.

## What it cost

A read of the state replaces a redirect.
