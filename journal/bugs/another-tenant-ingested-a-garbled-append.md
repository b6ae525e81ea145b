# Another tenant ingested an append whose name was garbled

## How it showed

Without TLS, one flipped bit turns the name `shop0` into `shop1`. The second tenant ingested the append if it was on the same server, and had the same incarnation, no lower a generation, and exactly the log that the append continued.
Two new tenants are such a pair. It then served those entries, and its own writer got `conflict`.

The developer who [made the sender notice](another-tenants-answer-was-believed.md) found it.

## The cause

The server had nothing to check the target against. The digests cover only the log, and the sum of queries is checked by the client, after the append has been carried out.

## The fix

Without TLS, a client sends each append's name, incarnation and generation twice: first in an [announcement](../../docs/protocol.md#checksums), and then in the append. If the two differ, the server refuses the append as `unavailable`, and the writer sends both again.

A checksum inside the append would be a new kind of append, which an earlier server refuses, and a client sends its first append before it knows which server it has. An earlier server refuses only the announcement, and the client ignores that.

To announce a target only when it changes would save frames. But one garbled announcement would then leave all later appends on its connection refused, or unchecked.

## The tests

`an_append_whose_name_is_garbled…` is in `tidewell/tests/promises/garbled.rs` and in `python.rs`. `a_garbled_announcement…` flips a bit in each byte of an announcement after its length.
The scripted server of the client's tests refuses every announcement, as an earlier server does.

`another_tenants_answer…` in `garbled.rs` now skips the announcement, so that it still garbles the append. The new refusal also says "garbled", so the test now demands the words of the client's own check.

## What it cost

The protocol has one more kind of request. Without TLS, each append takes 30 more bytes and the length of the name, and is answered with 42 more. Nobody waits for another round trip. The effect on throughput was not measured. With TLS nothing changes.

## What remains

This fix has since been replaced by [CRCs on every message](../message-checksums.md). Before that:

An append that is not announced can still be ingested by another tenant: one from an earlier client, to an earlier server, or over HTTP, and one whose announcement is garbled too.
That is given up, since such an append is byte for byte a sound one for the other tenant, and to refuse all of them would stop earlier clients and `curl`. TLS prevents the fault.
`an_unannounced_append_whose_name…` is expected to fail.

## Attempts to break it

An independent tester flipped 309 single bits of announcements and of appends' headers, from the command line, Python and SQLite. No neighbour ingested anything, where a build without the fix took 9 garbled names of 9.
The Python example announces nothing once its request for checksums has been garbled, so a second flip then gets through. The tester also read the changes to four existing tests, and found each as strict as before.
