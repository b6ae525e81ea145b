# The upgrade missed a rollback that only a server knew of

## Who found it

It remained from [an earlier fix](the-upgrade-forgot-a-rollback.md), and a test of the upgrade, by a model,
showed it.

## How it showed

A tenant's root and markers were set back, and the controller's records were lost. After the upgrade, the
tenant was served without its last durable commit, although its server's note had the proof.

## The cause

The upgrade cannot read other machines' disks, and a new server overwrote a note of the old format.

## The fix

A server tests each floor of such a note against the frozen root before it registers, by the upgrade's own
rule. For a rollback that the upgrade missed, it keeps a receipt from which no index descends. The usual
rules then make the tenant `corrupt` until a forced change. The note is replaced only after that test.
Putting the right root back is not enough at that point: it also takes the conversion and a forced restore.

## The test

`cli/upgrade::a_rollback_that_only_an_old_server_knows_of_outlasts_the_upgrade`.

## What it cost

One GET for each tenant in the note, at the first start after a conversion.
