# A failed sweep delayed the next expiry

## Who found it

The simulation, with seed 1704414670.

## How it showed

An earlier state of a tenant outlived its grace period by up to 30 minutes.

## The cause

One loop expired a retired index and then swept. It paused for 15 to 30 minutes after a failed
sweep, and expired nothing meanwhile.

## The fix

The sweeps run beside the expiries, and each expiry ends the pause after a failed sweep.

## The test

`a_failed_sweep_delays_neither_the_next_expiry_nor_its_sweep` (`tidewell-engine`, `tenant`).

## What it cost

A tenant whose sweeps keep failing makes one more attempt for each expiry.
