# An answer that was garbled in transit was believed

## How it showed

Without TLS, a client returned a page in which the network had changed a byte. Garbled marks looked like a second writer's, so a writer stopped with `conflict` and dropped its unsaved log.
A developer found it while fixing [the same fault for appends](garbled-appends-made-the-writer-drop-its-log.md). Work on this fix showed a second way to a wrong page:
if the page number or the position of a *read* was garbled, the server answered another question, and the client could not tell.

## The cause

An answer had no checksum but that of TCP, which is weak, and which every proxy computes anew.

## The fix

A client without TLS now opens each connection with a request for [checksums](../../docs/protocol.md#checksums) (`protocol/src/checksums.rs`). The server then sends a small frame in front of each response.
That has the response's length and CRC, and a running sum of the reads and watches that the server has received. A client that finds any of them wrong closes the connection, and retries as after any
broken one. The Rust library does so, and therefore SQLite and the command line, and so does the Python example.

A checksum at the end of the response would have been simpler. But a client would then wait for the end of a frame whose length was garbled upwards, and the answers to its pings would keep that connection alive.
The checksum is a frame of its own, so that a relay which follows frames keeps working. It is queued and charged to the caller like any other small response, and the server keeps no state for it but one sum.

An earlier client does not ask, and gets the same bytes as before. An earlier server refuses the request, and the client goes on without checksums.

## The tests

`tidewell/tests/promises/garbled.rs` flips a bit between the library and a real server, at each offset of the headers in turn, and of a read and a watch.
`a_read_is_made_again_whichever_byte…` in `python.rs` does the same to the example. `a_garbled_answer_does_not_stop_a_writer` is in `client/tests/scripted/writer.rs`.

## The independent check

An independent tester attacked the fix. All 30 combinations of earlier and later peers worked, with and without TLS. SQLite gave no wrong result through a relay that flipped 12,944 bits.
The tester found one gap, [a garbled kind](a-garbled-kind-was-believed.md), and judged the tests that the fix had changed:

- The writer's test is stricter. The benchmark's proxy, and the readers of frames in the access tests and the fuzzers, are as strict as before.
- Seven tests in `client/tests/scripted/connection.rs` had come to meet only a server without checksums, although only two of them send raw bytes. The other five now meet both kinds of server.
- No fuzzer reached `Verifier::split_from`. The `responses` target now does.

## What it cost

The protocol has two more kinds of frame. Without TLS, each response takes 29 more bytes, and one more piece of a vectored write. For a read of one plain page, the checksums take
about 0.2 µs on the server and 0.2 µs on the client. That was measured in a loop, with the page in the cache of an AMD EPYC processor, and would be 0.06 cores on each side at 300,000 reads a second.
No workload was run to measure it. The Python example waits for one more round trip when it connects. With TLS nothing changes.

## What remains

This fix has since been replaced by [CRCs on every message](../message-checksums.md). Before that:

These are given up. TLS covers all of them, and a process listens beyond loopback without TLS only if it is told `--insecure`.

- **HTTP has no checksum on its answers.** A server could add a header, but `curl` and browsers would not check it. Tidewell's own clients read pages and marks over the binary protocol.
  They take routes, states and the results of `lsn-at` over HTTP, so a garbled digit there can have them ask for another position. `a_page_that_is_garbled_over_http…` is expected to fail.
- **A connection to an earlier server, or from an earlier client, has no checksums.** To refuse such a server would stop clients during an upgrade. The same holds for one connection whose request for checksums
  was itself garbled, so it takes two faults on that connection to do harm. The server refuses such a request in the same words as an earlier server refuses the sound one.
  `an_earlier_servers_garbled_answer…` and `a_garbled_request_for_checksums…` are expected to fail.
- **An append whose name is garbled can be ingested by another tenant,** unless it was [announced](another-tenant-ingested-a-garbled-append.md).
