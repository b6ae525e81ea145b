# The index of an ended attachment stayed in memory, uncounted

## How it showed

A tenant of 1.2 million layers was attached again on its server of 500 MB, which then peaked at 394 MB instead of 246. A reader that took a list of its layers slowly
added 185 MB for each such attach, and 788 MB were reached after three.

## The cause

An index counts until its attachment is dropped, and the next attach may then have its room. Two things kept it for longer. A long list of layers held it for up to
a millisecond for each layer, also after a move or a deletion. And the eviction of a replaced attachment's files kept all of its layers until the successor had read its own index.

## The fix

A long list fails when its attachment ends. The eviction keeps only the layers that have a file or a table in the cache.

## The test

`a_long_list_of_layers_ends_with_its_attachment` (`tidewell/tests/access/memory.rs`) and `an_index_that_is_replaced_is_not_kept…` (`tenant`). Four such attaches now peak at 291 MB.

## What it cost

A list of over 4,096 layers must be asked for again if its tenant moves meanwhile. Blocks of a layer that has neither a file nor a table leave the cache only as it needs their room.
