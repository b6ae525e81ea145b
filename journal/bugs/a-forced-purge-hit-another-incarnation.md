# A forced purge of an incarnation destroyed another tenant

## How it showed

An independent test of administrative requests, by a model, found it. A name had had two tenants, and its head was damaged. A forced purge that named the first destroyed the second.

## The cause

Force gives up the name's last tenant. The named incarnation was compared only if the leader knew of a living tenant.

## The fix

If the leader knows of none, the request is a `conflict`.

## The test

`a_forced_purge_of_an_earlier_incarnation_is_refused_if_the_head_is_damaged`, in `crates/tidewell/tests/promises/names/kept_states.rs`.

## What it cost

Such a request is refused even if it names the last tenant. It has to be sent without an incarnation.
