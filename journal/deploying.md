# Refusals, permissions, credentials and limits

## The problem

Public bug reports about other systems that keep data in S3 were replayed against Tidewell with mocks.

- S3 refuses an expired token or a wrong region with 400 or 301. A server took those for an outage and
  waited for ever. It logged S3's reply, which quotes the session token.
- With one listing denied, a tenant was reported deleted and was never purged.
- With the credential service down, every request failed although the keys had four minutes left.

Reading the other callers showed the same kind of fault. Calls to etcd and to the controller dropped
the body of a refusal. A controller that could not reach etcd at its start logged nothing at all.

## Which refusals are final

| Option | Verdict |
|---|---|
| List the final codes | This was the old design, with three codes. Every store and KMS adds its own. |
| List the transient codes | Chosen. A 400 with any other S3 code is final. A status without a code may be a gateway's, and is retried, except 401, 403 and 501. |

A wrong verdict costs little, because only a process that has not yet served exits. With several
controllers or members of etcd, all must refuse in a row.

Quoting only `Code` and `Message` would hide the token in S3's reply, but not in a gateway's page that
echoes the request. So the request's own secrets are also removed from every error body. Redirects are
no longer followed: the old client followed one and then discarded the answer, by which time it had
sent the session token to the other host.

## Permissions

A policy can differ by prefix, so a test under `probes/` proves little. Real objects under `index/` would
be left behind by a crash. The server instead lists, reads and deletes an absent key under each of five
prefixes, lists its uploads, and writes it with a wrong checksum. Name keys are never deleted, so that
one request is left out. That is 24 requests in one round trip,
beside the check of the label.

Three first attempts were wrong. A PUT with an `If-Match` that cannot hold broke the simulation's rule that
every write under `index/` is a creation, in a store whose conditions have been proved.
Deleting the probe's listing keys at once made probes with equal
seeds delete each other's, so the deletion has its own key. Making registration wait for the permissions
kept a server from starting while PUTs under one prefix hung, so now only a refusal stops it.

## Credentials

| Option | Verdict |
|---|---|
| `aws-config` | It would bring profiles and SSO, but also the SDK's runtime and a second HTTP client to configure. It was not built. |
| Use the last keys when `object_store`'s provider fails | A service that hangs would still hang every request. |
| Call that provider from a background task | Chosen, at about 80 lines. The provider does not tell the expiry, so the store judges it. |

So profiles are refused and not read. One variable of a pair is refused too, because the library would
silently use the instance's role.

## A container's limits

We expected to fix cores as well as memory, but `available_parallelism` already follows a CPU quota. The
memory limit comes from `sysinfo`, which handles both versions of control groups and their parents. The
default only shrinks, to nine tenths of the limit. Growing it would be wrong wherever several servers
share one limit, as under `tidewell up`.

## A lone controller's full disk

The controller may tell nobody a generation that it has not saved, so it used to exit. Retrying the save
in place would have left every request hanging with no reason given. Instead it allocates twice its
file's length and 4 MiB in advance, so a disk that something else fills does not stop it. If a save still
finds no room, the term ends as it does when etcd is down, and a new one begins when there is room.
Answering lookups meanwhile would need a second copy of the placement, and was not built. A disk that
fails in another way still ends the process.
