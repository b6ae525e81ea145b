# The store verifies every upload

## The problem

Every object has checksums inside it, but only a reader looked at them. A proxy that flipped one bit of a PUT showed the
consequence: the flush was reported durable, the writer dropped its log, and the layer was lost. With a flipped bit in
the index, the whole tenant was lost. No test had ever garbled an upload.

Reads had the opposite fault. A range that failed its checksum was called `corrupt` once the same bad bytes had arrived
twice. With a fifth of all GET bodies garbled, that happened to 5 sound reads in 7.8 million. A small range can be
garbled in only so many ways.

## Which checksum, and from where

| Option | Why not, or why |
|---|---|
| Sign the payload (SHA-256) | It is much slower than a CRC, and the store keeps nothing that a reader could ask for later. |
| `object_store`'s CRC64NVME | It is one line. But the library computes it as it sends, so it covers only the network. It sends none for a whole multipart upload, and it cannot send a wrong one to test the store. |
| Read every upload back | It doubles the traffic. It is also too late for the index, which the garbled PUT has replaced by then. |
| **CRC-32C, computed above the `Bucket` trait** | The layer's writer already computes this checksum, and the index already records it. S3 can verify it for a PUT, for a part and for a whole multipart object. |

So one number follows a layer from its writer to the bucket. The upload computes the CRC of each part, combines them,
and compares the result with the writer's before the object can exist. The store verifies each part and then the whole.

The price is `store/signing.rs`. The library has no way to add a header to a part or a completion, so our HTTP client
amends the library's request and signs it again. Building these requests ourselves would have dropped the encryption
settings that the library takes from the `AWS_*` variables. This has been run against the emulator and moto, but not
against S3 itself.

The simulation garbles uploads, and its store verifies their checksums. With `planted/put-without-a-checksum.patch`, two
of the first eight seeds fail the rule *Bucket*. Without it, 2,000 seeds passed with 16,905 garbled uploads.

## A store that ignores checksums

The start-up probe sends one write with a wrong checksum. A store that ignores *conditions* is refused, because it
loses data with no hardware fault at all. A store that ignores *checksums*, as moto does, loses data only if the path
to it garbles bytes, and TLS excludes most of that. So the server at first only warned, raised an alert and served.
That was [a bug](bugs/garbled-upload-reported-durable.md).

## Telling damage from garbling

S3 gives no checksum for a range. After three equal bad replies, the reader therefore asks for the object's checksum with
a HEAD. If that is the checksum in the index, the object is sound, and the read can end only in `unavailable`. For an
index or a heat map, which is read whole, the reader compares the store's checksum with the bytes that arrived.

More repetitions alone would have made a false `corrupt` rare, but not for a path that garbles every reply alike. They
remain the only evidence for an object for which the store reports no CRC-32C, such as one written before this change.

One case is given up. A store that serves rotten bytes under their original checksum looks exactly like a bad path, and
its reads stay `unavailable`. That errs towards the refusal that a client may retry.

## What else was looked at

| Bytes | Finding |
|---|---|
| Chunks, roots, tombstones, heat maps | They are written through the same `Payload`, and read through the same rule. |
| An ETag in a reply | A garbled one makes the next commit's condition fail. The owner then gives the tenant up as if it had been fenced, and nothing is lost. A garbled ETag of a part made the completion fail for ever; the layer is now uploaded again. |
| Listings | A sweep judges each listed name by its own ledger, so a garbled name cannot make it delete a needed object. |
| An append, from the client to the server | The server's digest covers the bytes that arrived, so the writer sees the difference and never counts them durable. But the server has accepted them by then, and serves them. Only TLS prevents that today. Closing the gap needs the append to carry the digest that it should end at. |
| The controller's records | They rely on the checksums of etcd and of the embedded database, and can be rebuilt from the bucket. |

## Indexes that could be written but not read

A stratum is never divided among chunks, and a reader took only the first 64 MiB of a chunk. Refusing such a commit
would have stopped the tenant's flushes for good. Instead the limit is gone: the root already gives each chunk's size.
Every commit also decodes what it is about to write, which covers the decoder's other limits and any that are added later.

A minimum for `layer_bytes` would not have bounded a stratum, and tests use tiny layers to reach large indexes quickly.
Instead, a stratum's layers have at least the server's own size after the first 4,096.
