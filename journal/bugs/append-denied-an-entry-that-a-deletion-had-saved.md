# `tidewell append` denied an entry that a deletion had saved

## Who found it

An independent test of administrative requests, by a model.

## How it showed

The acknowledgement of an append was delayed while the tenant was deleted or restored. The command
failed with a plain `no_such_tenant`. The entry was durable in the undeleted or restored tenant, so
repeating the command applied it twice.

## The cause

The command listed the errors that leave an append in doubt, and passed every other one on as a
plain refusal.

## The fix

Every error after the entries were handed to the writer leaves them in doubt. The two exceptions
have proof: a `full` whose entries were withdrawn, and a `conflict` with a rival's durable entry.

## The test

`an_append_that_a_deletion_has_saved_does_not_say_that_it_was_not_saved` (`tidewell`, `cli`).

## What it cost

Nothing.
