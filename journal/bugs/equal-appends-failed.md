# `tidewell append` failed although an equal entry was saved

## How it showed

Equal entries for a named position are one entry, and each of their commands should succeed. Of 120 commands, six racing for each `--lsn`,
91 failed with "entry N does not follow N". Nothing was applied twice. An independent tester of the clients found it.

## The cause

Only commands that had all found the same end of the log compared their entries. One that started a little later found the log at its rival's end, and refused its own position.

## The fix

A command whose named position is taken asks the owner for the mark before it, and computes the marks that its own entries would have. If the log ends at one of them, it appends
the rest. Otherwise it asks for a flush through the last, which succeeds only if the log has just these entries. If it does not, the command fails with `conflict`, like any other loser of a race.

## The test

`append::equal_entries_for_a_named_position_are_one_and_each_command_succeeds` (`cli`).

## What the fix cost

A new request, `GET /v1/tenants/T/mark-before`, since a digest cannot be computed backwards. With an earlier server the command fails, as before.
An index remembers 32 marks, so a repeat that comes more appends later than that can fail too, and says that the log is not known to hold its entries.
