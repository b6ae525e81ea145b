# The refusal of a read whose kind was garbled was believed

## How it showed

Without TLS, one bit of the `kind` of a read or a watch was flipped. `tidewell get` failed with `invalid` or a false `conflict`, and SQLite failed its statement. Neither tried again. No page was wrong.

An independent tester of [the checksums](a-garbled-answer-was-believed.md) found it.

## The cause

The server did not take the request for a query, and added nothing to its sum. So the refusal came with the previous sum. The Rust client accepted any of its own sums from the last confirmed one on,
and did not ask whether that sum included the query that was being answered. The kind was not in the sum either, so no client noticed a read that had become a watch.

## The fix

The client keeps each query's id beside its sum, and breaks the connection at the answer to a query that the server has not confirmed. The sum includes each query's kind.

## The tests

`the_refusal_of_a_request_is_believed_only…` in `protocol/tests/document.rs` tries every kind. `the_answer_to_a_garbled_read_or_watch…` and its Python counterpart now begin at the kind.

## What it cost

For each answer but pages, the client searches the queries that are still on their way to the server. The sum is defined differently, so a build that has checksums but not this fix
works with a later one only over TLS. Builds that predate checksums are not affected.
