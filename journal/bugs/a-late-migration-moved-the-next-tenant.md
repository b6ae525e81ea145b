# A late migration moved the next tenant of the name

## How it showed

An independent test of the controller, by a model, found it. A forced migration was delayed while its tenant was deleted and the name was used again. It moved the new tenant, which lost acknowledged WAL.

## The cause

A migration named only the name.

## The fix

It names the incarnation, which the controller checks again in the step that orders the move. A request without the present generation is redirected, so a late copy cannot undo a later move either.

## The test

`a_late_migration_neither_moves_the_next_tenant_nor_undoes_a_later_move`, in `crates/tidewell/tests/promises/names/repeats.rs`.

## What it cost

A lookup and a redirect for each migration. A name that is being created, restored or deleted cannot be moved until that has ended.
