# `scrub` skipped the root behind an inline layer

## Who found it

An independent test of the operator's tools, by a model.

## How it showed

One bit was flipped in the root of an earlier index, whose inline layer the head still named. `scrub
--deep` called the bucket sound, but `backup` failed for that tenant.

## The cause

The scrub downloaded only the layer's bytes. A backup copies and checks the whole object.

## The fix

A deep scrub also decodes the index that holds an inline layer.

It still does not read earlier attach indexes. A forced restore leaves a damaged one behind for
good, so the scrub of a repaired tenant would never pass again.

## The test

`a_deep_scrub_checks_the_root_behind_an_inline_layer` (`index`).

## What it cost

A deep scrub makes one more GET for each inline layer.
