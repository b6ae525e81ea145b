# Every message has a CRC, and nothing is negotiated

## The problem

TCP's checksum has 16 bits, and a proxy computes it anew. Tests that flipped one bit between a client
and a server found a series of wrong results. Each got a fix that older peers could ignore:

| Wrong result | Its fix |
|---|---|
| [A garbled append was saved](bugs/a-garbled-append-was-saved.md) | A second kind of append, with the digest of its end |
| [A garbled answer was believed](bugs/a-garbled-answer-was-believed.md) | A request for checksums, a checksum frame before each response, and a running sum of the requests |
| [The refusal of a garbled kind was believed](bugs/a-garbled-kind-was-believed.md) | A search through the requests that the sum had not confirmed |
| [Another tenant ingested an append](bugs/another-tenant-ingested-a-garbled-append.md) | An announcement before each append |
| [A garbled lookup passed for a deletion](bugs/a-garbled-request-passed-for-a-deletion.md) | A digest of the names, and a Python client that parsed error messages |

Four known issues remained. One garbled byte could turn the checksums off, because the server's
refusal looked like an older server's. A second garbled byte defeated an announcement. An append
without a digest was unprotected, and so was nearly all of HTTP. The common cause was that
protection was optional, and that the server verified no request before it acted.

## Frames

| Option | Bytes added to a read and its answer | Verdict |
|---|--:|---|
| Negotiated checksums, as before | 0 and 29 | The server acts on garbled requests. An append also takes three more frames. |
| Demand TLS everywhere | about 22 a record | With tokens it costs [about 2 µs a page](access-control.md), and the demo would need certificates. |
| One CRC at the end of each frame | 4 and 4 | A garbled length makes the receiver reserve up to 64 MiB, and wait for bytes that never come. |
| **A header CRC and a body CRC** | 8 and 8 | Chosen. A byte of flags replaces the request for packed pages. |

Only the first and the last were built. The header's CRC covers the body's, so a body cannot pass
under another header. Frames have CRCs under TLS too, which leaves one code path and also covers the
far side of a proxy that ends TLS.

Any mismatch closes the connection. A server could refuse only the frame whose body is wrong, but if
bytes were lost or inserted, the next header is misplaced anyway.

These are the best of nine loops over one buffer, on a busy Xeon. No workload was run.

| Bytes | What | CRC-32C | zlib's CRC-32, as before |
|--:|---|--:|--:|
| 18 | a header | 8 ns | 28 ns |
| 41 | the body of a read | 12 ns | 33 ns |
| 8,201 | the body of its answer | 112 ns | 129 ns |
| 64 MiB | the largest append | 5.8 ms | 6.0 ms |

A read of one plain page thus costs each side 140 ns, against 162 ns before. At 300,000 reads a
second that is 0.04 cores. The server computes the CRC in the buffer that it sends, and an answer is
one piece of a vectored write where it was two. A pause of 5.8 ms would hold up a thread's other
connections, so the server checksums a large body piece by piece as it arrives.

CRC-32C is not in Python's standard library. The example's table does 8 MB a second, or 1 ms a page.

## HTTP

The first design had one CRC over the method, the path, the query and the body. That does not fit in
one layer. Several handlers never read their body, so the layer would have to buffer it before
routing, and a controller redirects bodies of 100 MB without keeping them. HTTP therefore has two
CRCs, as frames do. The head is verified before routing, and the body while it streams. Having two
headers also means that one garbled header name cannot turn the check off.

A long list of layers is streamed, so its CRC is not known when its head is sent. Buffering the list
would undo its bound on memory. HTTP trailers are dropped by Python's client and by many proxies.
The CRC is instead sent as the last 8 bytes of such a body, and only to a client that sent CRCs.

Requests from loopback need no CRC, so that `curl` works on a laptop. Nor do reports, so that the
console and Prometheus work from anywhere. Any method other than `GET` and `HEAD` counts as a change
unless it is listed, so a new route is protected by default.

## What remains

- A client that sends no CRC, such as `curl` on loopback, has no protection without TLS.
- `Host` and `Authorization` are not covered, because proxies rewrite them. Garbling one can get a
  request refused as `unauthorized`, or redirected to a wrong address. It cannot change what the
  request asks for.
- A CRC cannot show damage that happened before it was computed. An append keeps its `end_digest`
  for that reason, and writers still keep their log after `invalid`.
