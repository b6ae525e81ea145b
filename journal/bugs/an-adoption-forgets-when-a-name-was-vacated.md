# An adoption forgets when a name was vacated

## Who found it

An independent test of the fixes to adoptions, tokens and SQLite, by a model.

## How it showed

After an adoption, a token that was issued for a vacant name was refused by the name's next tenant.
This began with `a57a4be1`.

## The cause

The adoption's tombstone has no time of deletion, so only tokens from after the next creation pass.
This comes from reading.

## The fix

The adoption dates its tombstones with its own time. The true time of the deletion would be too early,
since the former cluster may have used the name again after its last backup.

## The test

`a_name_that_an_adoption_leaves_vacant_passes_on_the_tokens_issued_since`.

## What it cost

Nothing.
