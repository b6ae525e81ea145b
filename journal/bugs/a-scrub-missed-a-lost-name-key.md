# A scrub missed a lost name key

## Who found it

An independent test of scrubs, usage and limits, by a model.

## How it showed

The scrub passed without `indexes/T`. Once the records and the owner's directory were lost too, the
lists of tenants and of usage left the tenant out.

## The cause

The scrub read the name key only for a name without an index.

## The fix

It reports a missing name key as damage.

## The test

`it_finds_the_loss_of_a_name_key`.

## What it cost

A scrub makes one more GET for each name.
