# An append that was garbled in transit was saved

## How it showed

A changed letter in the data of an HTTP append, or of an append by the Python example, was ingested, served and saved. In the library, an
append that was garbled until it was malformed stopped the writer, which dropped its log.

## The cause

HTTP had no checked form, and the Python example did not use the binary one. The library's writer took `invalid` for final at once.

## The fix

An HTTP append may carry `end_digest`, and is then checked as a binary one is. The Python example and the benchmark's second writer
send checked appends, as the library and the command line did already. The console appends nothing. The library's writer sends a request
again after `invalid`, and [now keeps its log however often that comes](garbled-appends-made-the-writer-drop-its-log.md).

A plain append stays as it was, for `curl`, and no server can protect it: the garbled request is byte for byte one that another sender
could have meant. Only redundancy from the sender helps, which is the digest or TLS. A process listens beyond loopback only with TLS, unless it is told `--insecure`.
The history check and the simulation still send plain appends, to try that form.

## The test

`http::a_checked_append_that_was_garbled…`, `an_append_that_is_garbled_in_transit…` in `tidewell/tests/python.rs`, and `an_append_that_was_garbled_into_nonsense…` in `client/tests/scripted/writer.rs`.

## What the fix cost

The protocol has one more optional field, which an older server refuses as `invalid`.

## Attempts to break it

An independent review agrees that a server can only refuse every plain append, or none. `http::a_plain_append_that_was_garbled_is_not_saved`
shows what remains, and is expected to fail.
