# Fuzzing

## The problem

Nothing that comes from a socket, a disk or the store may cause a panic, a hang or a large allocation.
Layers, indexes and heat maps have checksums and tokens have signatures, so a fuzzer that only changes
bytes would test the checksum and never the parser behind it.

## How it is built

- **The target makes checksums right, and signs tokens.** The usual way is to compile the checks out
  under `cfg(fuzzing)`. We wanted no such switch in the product, and wanted the ordinary test run to
  exercise the very same targets.
- **Seeds come from the real encoders,** so no corpus is kept in the repository. JSON examples and
  names are the exception, and are written by hand. A test requires each target to accept its seeds and
  some seeds with one bit changed, which fails if a format's checksums move.
- **Decoding is only half.** A number can decode well and do harm later. So four targets start the real
  controller and server in memory, with keys and on a paused clock, for every input.
- **Memory is limited by an allocator,** to 128 MiB. libFuzzer's own limit on allocations needs a
  sanitizer, and stable Rust has none. Overflow checks are on.

## The runs

Ten minutes each, on one core's share of a machine that was several times oversubscribed. None of these
runs found anything. Edges include those in libraries.

| Target | What it feeds | Inputs | Edges |
|---|---|---|---|
| `requests` | frames to a server, their log and its records | 3,764,946 | 433 |
| `responses` | frames to a client | 3,260,468 | 269 |
| `bodies` | 22 types of JSON body and record | 4,818,799 | 7,795 |
| `token` | headers and claims: signed, unsigned and forged | 2,595,111 | 2,365 |
| `names` | local files, object keys, tenants, peers | 5,272,965 | 573 |
| `heat` | heat maps | 965,275 | 1,985 |
| `index` | roots, tombstones and chunks, then edits of them | 370,855 | 6,758 |
| `layer` | footers, tables, blocks and records | 4,789,137 | 667 |
| `binary` | a cluster's binary port, with one tenant's token | 29,861 | 22,035 |
| `http` | a cluster's HTTP paths, as an administrator | 32,097 | 31,904 |
| `intruder` | the same with one tenant's token | 29,569 | 22,921 |
| `stored` | the bucket and the disk that a cluster starts on | 22,642 | 31,780 |

The inputs that were kept, run again under `-C instrument-coverage`, reach every line of `wire.rs`, of
the index's `format.rs`, of a layer's `table.rs`, `block.rs` and `frame.rs`, of `keys.rs`, `extent.rs` and
the access `rules.rs`. They reach 99% of `change.rs`, 98% of `log.rs`, 93% of `heat.rs`, 84 to 97% of the
server's HTTP handlers and 86% of the controller's.

## What it found

One bug, in two forms. An index could give a layer any size. With 2^64 - 11 bytes, a sum of sizes
overflowed (`index`), and listing the tenant's layers walked its extents without end (`stored`). A size
above 128 GiB is now refused, both when an index is read and before one is committed.

Two other failures were the target's. One gave two clusters the same random nonces, so a layer's
identity came twice. The other made a *directory* with a cached file's name, and the server refused to
start, with a clear error, because it could not remove it. We left that as it is.

## What we got wrong

- **libFuzzer did not find that bug by itself,** in 427,506 inputs to `index`. Changing bytes almost
  never spells a ten-byte varint. With a mutation that makes one number extreme, both targets found it
  within 150 seconds.
- **The first cluster targets ran 2 to 15 inputs a second.** Over half the time went on libFuzzer's own
  records of rare features, and value profiles made nearly every input look new. Without those two they
  run 40 to 130 a second, depending on the machine's load.
- **Planted bugs showed two blind spots.** We planted seven, and gave each target a minute from its seeds:

| Planted | Target | At first | Afterwards |
|---|---|---|---|
| A change may pass the end of its page by a byte | `requests` | found | |
| A table's count is believed | `layer` | found, as a 2 GiB allocation | |
| A zone may lie past the last page | `heat` | found | |
| A key may be spelt in another way | `names` | found | |
| A token lasts a second too long | `token` | missed | found |
| Any token may delete a tenant | `intruder` | missed | found |
| An index need not reach down to position 0 | `index` | missed | missed |

Most of what libFuzzer keeps is malformed, so it rarely changed a valid token; one mutation in eight now
starts from a seed again. No seed of `intruder` tried to delete the other tenant; one does now. The last
bug needs two fields changed to match, and 82,165 inputs did not do that.

## What is not fuzzed

The replies of S3 and of etcd, TLS, the syntax of HTTP itself, settings files and the emulator. The
client's decoder of frames is fuzzed, but not a running client against a hostile server. Inputs are at most
32 KiB, so no layer has more than one extent. The cluster targets are slow, and thirty thousand inputs is
few.

The server now starts beside a directory that has a cached file's name, and the `stored` target plants such directories again.
