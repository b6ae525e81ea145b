# A seal that was garbled in transit was believed

## How it showed

`every_read_agrees_while_the_store_fails_and_there_is_no_disk` failed in a few runs of a hundred. An attach in generation 6 was refused as superseded by generation 7, which had never existed.

## The cause

An attach that finds the key of its [seal](../numbered-indexes.md#the-problem) taken reads the generation in it. That also happens with its own seal, when the reply to the PUT is lost.
The body has no checksum, and one GET was believed. A digit that was garbled upwards cost the attach. Any other garbling was worse: the attach did not follow an earlier attach's seal to that attach's marker,
or missed that a later one had superseded it. If the root had also been put back, that reopened [the race that seals close](commit-lost-to-a-rollback-during-a-takeover.md).

## The fix

The body is compared with the checksum that the store reports, and is read again if they differ. From a store that reports none, three replies in a row must agree.
A checksum in the body would not have covered the seals that exist, and an earlier version could not have read it.

No other body is believed unchecked. Markers, origins and announcements of creations say everything in their keys. The label, heat maps and a server's note have checksums of their own.
Listings have none, and [need TLS](../../docs/operating/object-store.md#checksums) as before.

## The test

`a_seal_that_is_garbled_in_transit…` and `a_garbled_seal_is_not_believed…` in `remote/tests/remote/seals.rs`.

## What it cost

One HEAD for each seal that an attach or a fenced commit runs into, and two more GETs on a store without checksums. The format is the same.

## Attempts to break it

An independent review found that the HEAD was tried for ever. Behind a gateway that refuses HEADs, which the start-up probe does not notice, an attach that met a seal never ended.
After a dozen failures, three equal replies now decide (`a_seal_is_followed_although…`). Seals of earlier versions have the same body, and were written with the same checksum.
