# An adoption overlooked a damaged chunk of an index

## How it showed

An independent test of backups, by a model, found it. With one bit flipped in a chunk, the adoption
succeeded without a warning, and the tenant answered `corrupt`.

## The cause

It read only the chunks of branches, to find their lenders.

## The fix

It reads every tenant's chunks before it claims the label.

## The test

In the index's `tests/remote/backup/only_copy/provenance.rs`:
`an_adoption_changes_nothing_while_a_chunk_of_any_tenant_is_damaged`.

## What it cost

One GET for each chunk.
