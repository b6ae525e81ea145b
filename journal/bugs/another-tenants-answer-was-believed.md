# Another tenant's answer to a garbled append or flush was believed

## How it showed

Without TLS, one flipped bit turns the name `shop0` into `shop1`. If both tenants are on one server, an append or a flush for the first was answered with the marks of the second.
A writer takes marks that are not its own for a second writer's, so it stops with `conflict` and drops its unsaved log.

The developer of [the checksums](a-garbled-answer-was-believed.md) found it.

## The cause

The running sum of queries covered only reads and watches. The digests of an append or a flush cover the log, and not the tenant's name.

## The fix

The sum also covers each flush, and the target of each append. A client that finds it wrong breaks the connection, and a writer then reads the marks and sends its log again.

A server may refuse a large append before the append has arrived, for lack of memory or of a token. The client must still believe that refusal. So on a connection with checksums
the server waits for the first 285 bytes, which hold the target, and counts them before it skips the rest.

To doubt foreign marks in the writer would have needed no change of the protocol. But the client would still have adopted the other tenant's generation, and believed the flush of a tenant with the same log.

## The tests

`another_tenants_answer…` is in `tidewell/tests/promises/garbled.rs` and in `python.rs`. `a_skipped_append_counts…` is in `server/src/wire/inbox.rs`.

`an_append_whose_later_requests_are_garbled…` needs the command line to believe the refusal of a garbled flush. Its relay now withholds the request for checksums, and its demands are the same.

A developer who did not write that change has judged the test as strict as before. It was written before there were checksums, so the relay gives it the connection that it was written for, and no assertion or limit has changed.
But no test of the command line was left in which a flush is garbled on a connection with checksums. `with_checksums_an_append_whose_first_flushes…` now demands that such an append succeeds, and is saved once.

## What it cost

Each side computes one more CRC of under 100 bytes for each append and flush. That was not measured. The sum is defined differently, so a build whose sum covers only reads and watches
works with a later one only over TLS. Builds that predate checksums are not affected.

## What remains

The sum shows a garbled request only after the server has carried it out. So the other tenant could still ingest the append, which took [another fix](another-tenant-ingested-a-garbled-append.md).
