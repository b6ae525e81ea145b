# An undo set a tenant's settings back

## Who found it

An independent test of scrubs, usage and limits, by a model.

## How it showed

A tenant was restored, and then given a retention of 90 days. `restore --undo` silently brought back
its earlier 5 s, and new history expired.

## The cause

Every restore took the settings from the index that it brought back.

## The fix

A live tenant that goes back to an earlier state of its own keeps its settings, whether that state
is retired or in a backup. Another tenant that replaces it still brings its own, since a shorter
retention would collect its history. An undo reverses that if no change has followed the restore.

## The test

`no_return_to_a_tenants_earlier_state_undoes_a_change_of_its_settings`.

## What it cost

Nothing.
