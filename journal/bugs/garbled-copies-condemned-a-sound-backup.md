# Garbled copies condemned a sound backup

## Who found it

An independent test of the operator's tools, by a model.

## How it showed

During a restore, a proxy flipped a different bit in each download of one layer. The store reported
the right CRC-32C. Within half a second the restore failed as `corrupt`.

## The cause

`copy_layer` had a rule of its own: it condemned a layer after eight wrong copies, without comparing
them or asking the store.

## The fix

That rule is gone. Copies and reads both weigh their bad replies in `LayerEvidence`.

## The test

`a_restore_whose_copies_are_all_garbled_does_not_call_its_source_corrupt` (`index`).

## What it cost

Nothing. A damaged layer is now condemned after three copies.
