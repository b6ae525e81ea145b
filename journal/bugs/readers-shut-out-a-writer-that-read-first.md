# Readers shut out a writer that had shown a token to read first

## Who found it

An independent test of [an earlier fix](a-shared-connection-spent-anothers-share.md), by a model.

## How it showed

A connection presented `read` and then `write` for one tenant. Another reader's watches then made
all ten of its commits `overloaded`.

## The cause

That fix covered only other tenants. Requests for the connection's first tenant were still charged
to its first token.

## The fix

Every waiting request is charged to the connection's widest right to its tenant.

## The test

`readers_cannot_shut_out_a_writer_that_showed_a_token_to_read_first` (`tidewell`, `access`).

## What it cost

A reader's request takes one more lookup in a hash table if it has to wait.
