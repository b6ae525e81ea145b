# An entry in parts escaped the bound on tiny layers

## Who found it

A review of the design, and an independent test of the engine at high rates, both by models.

## How it showed

With `layer_bytes` of 1, an entry of 46 parts made one stratum of 188,416 layers, and the server
grew from 43 to 151 MB. A stratum is meant to have at most 4,096 small layers.

## The cause

Each part has its own `RunWriter`, which counted only its own layers. The layers were in no budget
until the commit.

## The fix

The writers of one entry share the count. Each uploaded part is charged to the memory for indexes
until the commit, so unfinished entries hold new appends back as committed layers do.

## The test

`its_parts_share_one_bound_on_tiny_layers_which_count_as_index_before_the_commit`
(`tidewell-engine`, `tenant`). Without the shared count its three parts made 5,002 layers.

## What it cost

One relaxed atomic load for each page that is written through.
