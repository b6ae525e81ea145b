# A scrub called collected layers lost

## Who found it

An independent test of scrubs, usage and limits, by a model.

## How it showed

Under heavy churn, 27 of 568 slow scrubs of a sound bucket reported missing layers.

## The cause

A scrub looks again before it reports a loss. If a retired index was collected during that look too,
it took this for more damage, and withdrew nothing.

## The fix

A look that meets damage is repeated, and the damage counts only if the next look meets the same.
After eight looks the findings are reported as unchecked.

## The test

`a_scrub_finds_no_loss_in_a_state_that_is_collected_during_its_second_look`.

## What it cost

Nothing.
