# A scrub missed a damaged record of eras

## Who found it

An independent test of the operator's tools, by a model.

## How it showed

With a bit flipped under `eras/`, `scrub --deep` said that the bucket was sound. Once the label was lost too,
no command could open it.

## The cause

The record is read only if the label lists fewer eras.

## The fix

The scrub reads it, and `init` writes a missing or damaged one again from the label.

## The test

`a_scrub_finds_a_lost_or_damaged_record_of_eras_and_init_writes_it_again`, in the index's
`tests/remote/backup/only_copy/relabelling.rs`.

## What it cost

One GET for each scrub and each `init`.
