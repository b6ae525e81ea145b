# An undo set a tenant's settings back

## Who found it

An independent test of scrubs, usage and limits, by a model.

## How it showed

A tenant was restored, and then given a retention of 90 days. `restore --undo` silently brought back
its earlier 5 s, and new history expired.

## The cause

Every restore took the settings from the index that it brought back.

## The fix

A restore over a live tenant keeps its settings, with the longer of the two retentions. So neither
history expires early. An undo brings back the exact settings if no change has followed the restore.

The first fix kept the present settings only if the source was the same tenant. An independent test,
by a model, made it lose history in two ways. Tenants of different clusters passed for the same, and
a tenant that came back after a mistaken restore kept the other's retention.

## The test

`no_restore_takes_back_a_setting_or_shortens_the_retention`.

## What it cost

A restore can still lengthen a retention that was shortened.
