# The pins of backups counted as earlier states

## How it showed

An independent test of the answers to administrative requests, by a model, found it. With 56 kept states and 8 pins, a deletion or a restore was refused for keeping 64 states, although it would have ended the pins. A ninth pin was refused too.

## The cause

Three checks counted the whole list of retired indexes.

## The fix

They count `Header::kept_states`, and a server no longer reports pins to the controller.

## The test

`pins_do_not_count_as_earlier_states`, in `crates/tidewell/tests/promises/names/kept_states.rs`.

## What it cost

Nothing.
