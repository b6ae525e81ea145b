# A SQLite connection did not take up a token that was renewed in time

## How it showed

The token's file was renewed while the connection was idle. When the old token expired, the connection's writer stopped
and dropped its `NORMAL` commits, and the next write was denied.

## The cause

The file was read only as a transaction began, which an idle or exclusive connection never does. Also, a token for one
tenant was preferred even to a newer `admin` token from the same file.

## The fix

A task reads the file every second, and closing reads it once more. The token that is read replaces all others.

A connection also keeps its writer through a refusal that may pass, for as long as that holds a confirmed commit which is
not durable. It used to give such a commit up as lost.

## The test

`tokens::a_renewed_token_of_any_scope…` and `a_normal_commit_that_may_not_be_sent_again_yet…`,
in `crates/tidewell/tests/sqlite`.

## What it cost

One read of a small file a second, for each connection with a token's file.

## Attempts to break it

An independent review read the fix and ran the original case again, and found nothing.
