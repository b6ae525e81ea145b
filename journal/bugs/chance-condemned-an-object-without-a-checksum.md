# Garbled replies condemned a sound object that had no checksum

## Who found it

An independent test that recorded clients under faults, by a model.

## How it showed

An exact copy without CRC-32C metadata was laid over the bucket. While the store's replies were
garbled in transit, reads of a small layer failed as `corrupt`, which is final. They were exact
afterwards.

## The cause

Without a stored checksum, three equal bad replies among twelve condemned an object. A short range
can be garbled in so few ways that this often happened by chance.

## The fix

Without a stored checksum, it takes eight equal replies among sixteen. If every reply of 100 bytes
has one random byte garbled, the chance falls from 2 in 100 to about 1 in 10^10. Layers and indexes
share the rule.

Downloading the whole layer would add nothing. A path that garbles every range garbles every whole
copy too, and those would need the same vote. A path that garbles every reply in the same way cannot
be told from a damaged object unless the store has a checksum.

## The test

`a_sound_layer_without_a_stored_checksum_is_not_condemned_by_chance` (`index`).

## What it cost

An object that is really damaged and has no checksum is read eight times, and not three, before it
is called `corrupt`. A read whose replies are all garbled gives up after sixteen, and not twelve.

## What the first form of the fix broke

It made the five further GETs one after another, each with a HEAD. On a store with 200 ms of latency,
the forced deletion of a large tenant with damaged indexes then outlasted the controller's wait, and
never ended. The script of an earlier bug showed that. For an index they are now made together, after
one HEAD. The test is `an_index_without_a_stored_checksum_is_condemned_nearly_as_soon_as_one_with`.
