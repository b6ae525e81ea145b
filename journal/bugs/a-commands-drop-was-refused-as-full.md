# `tidewell append` could not drop pages on a full tenant

An independent test of the operator's tools, by a model, found this.

## How it showed

The manual tells the user of a full tenant to drop pages. `append --drop-through` was refused as `full`, unless it had `--lsn`.

## The cause

Without `--lsn`, the command adds two changes that cancel out, so that its entry differs from any rival's. A full tenant takes only
entries that have nothing but drops.

## The fix

A drop gets no such changes. Two equal drops at one LSN have the effect of one, so neither command is misled by the other's.

## The test

`a_full_tenant_takes_a_commands_drop`, in `crates/tidewell/tests/cli/limits.rs`.

## What it cost

Nothing.
