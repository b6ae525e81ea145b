# A store passed the probe and could take no large layer

## How it showed

The store refused multipart uploads with a full-object CRC-32C. Small flushes worked. The first flush above 16 MiB was retried
for ever, and nothing after it became durable.

## The cause

The probe sent only PUTs, and a refusal to begin an upload was taken for a passing fault.

## The fix

The probe makes a one-part upload to `probes/parts` by the same calls as a layer. It also tries a ranged read and a listing.
On a refusal the server exits with the store's message. Deletion is not tried, because serving does not wait for it. Each
server aborts the uploads that earlier probes left unfinished.

## The test

`a_store_that_would_take_no_large_layer_is_refused` (`remote`).

## What it cost

A start takes four round trips to the store instead of two, and seven more requests. The bucket has one more key.

## Attempts to break it

An independent review had eight servers probe one store at once, with and without verified checksums, and all passed (`servers_that_probe_at_once_all_pass`).
The probe has still not met S3 or MinIO themselves. MinIO's maintainers say that it lists unfinished uploads only by their whole key, so no sweep would find those there.
