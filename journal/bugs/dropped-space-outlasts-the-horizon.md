# Dropped pages stay in the bucket after the horizon has passed the drop

This bug is open.

## Who found it

An independent test of the engine at high rates, by a model.

## How it showed

A tenant dropped all of its 41 MB, and made 24 small commits, which the server merged with the drop.
The horizon was raised to the middle of those commits. After twelve compactions and sweeps,
`stored_bytes` was still 42.8 MB. One append that has both the drop and later entries does the same.

## The cause

Images are made only at the end of a stratum, and `Interval::expired` takes only deltas that end at
or below the horizon. So what lies under a drop stays until the horizon reaches the end of the drop's
stratum.

## What a fix needs

No fix has been tried. A job would make images at the horizon, and replace the stratum that spans it
by its upper part in the same commit, since strata may not overlap. That includes splitting its time
list. Keeping drops out of merges would leave the case of one append.

## The test

`testing/known-issues/dropped_space_outlasts_the_horizon.py`, also with `--one-append`, is
expected to fail.
