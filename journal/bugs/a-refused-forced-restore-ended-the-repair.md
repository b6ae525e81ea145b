# A refused forced restore ended the repair by the lost index

## Who found it

An independent test of deletions and restores, by a model.

## How it showed

A tenant had lost its head. A forced restore was refused, because a layer of the backup had a flipped byte.
The operator then put the lost index back, but the tenant stayed `corrupt`.

## The cause

The check before a restore only lists the source's keys, and passes if it takes too long. The forced attach
then wrote its two permanent damaged indexes before any layer had been read.

## The fix

The order for a forced attach names the source. The server reads its index and every layer, and checks that
the index fits in memory, before it writes anything. That work belongs to the attachment, so it has no
deadline, and a repeated order joins it. A forced generation must be a time within the last minute, so a
long verification ends in a new order. The server remembers the verified source for that order.

A crash, or a source that fails between the check and the copy, still leaves the damaged indexes. An index
that is put back then takes `restore --from index:newest --force`.

## The test

`promises/restore::a_lost_index_still_repairs_its_tenant_after_a_forced_restore_was_refused`.

## What it cost

A restore over a corrupt index downloads its source twice. An earlier server ignores the new field.
