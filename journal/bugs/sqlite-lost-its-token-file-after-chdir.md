# A relative token file was lost after chdir

## How it showed

An independent test of applications on SQLite, by a model, found it. A program changed its directory, and got
`authorization denied` once its first token had expired, although the file was renewed in time.

## The cause

The extension kept the relative path, and ignores a failure to read the file again.

## The fix

The path is made absolute at the opening. Links are not resolved, since a renewal often swaps one.

## The test

`a_relative_token_file_stays_in_the_directory_of_the_opening`, in `crates/clients/sqlite/src/address.rs`.

## What it cost

Nothing.
