# Tenant ids in tokens

## The problem

A token named only a tenant's name, and its time of issue chose among the tenants that had had that
name. Every restore therefore had to decide whether it brought back the same tenant. It compared the
generations that had created the two, which are 1 in every cluster, and walked the name's ancestry to
tell clusters apart. An adoption ends that ancestry.

Six bugs were open. In one, [a deleted tenant's token read another cluster's tenant](bugs/a-token-opens-an-import-after-an-adoption.md).
In four, a tenant refused its own token. In the last, a purged tenant's token fetched the next
tenant's route and spent its shares.

## The design

A tenant's id is 64 bits of the nonce of the attachment that creates it. It is compared only among
the tenants of one name, so that is enough. The index holds it, so it goes wherever the index goes. A
token that names an id is judged by nothing else.

| Question | Options | Choice |
|---|---|---|
| Can an existing field be the id? | `origin` is a generation, and the cluster's id changes at an adoption. | Neither can, so the index has 9 more bytes. |
| What is the id of a stored tenant? | A new random one at its next attach would match none of its backups, so a deletion and a restore would refuse the tokens that it has. A hash of its name and `origin` would keep the leak. | A hash of `origin` and the oldest listed attachment's nonce, computed as the index is decoded. The next index stores it. |
| Which id does a restore over a live tenant keep? | The backup's would refuse the clients of a staging tenant that is refreshed from another cluster, which the manual allows. | The live tenant's. |
| How does the issuer learn it? | The shell's token may be missing, or be for another cluster. A new `admin` token would be sent to whatever `TIDEWELL_URL` names. | It signs a token that reads that one name for 15 minutes. |
| What if the cluster does not answer? | Failing would break issuers that work today. | It warns, and names no id. |
| Can the times go? | An offline issuer could then never serve a reused name. | They stay, for tokens without an id alone. `origin` is no longer written, and the walk of the ancestry is gone. |
| How does the controller know? | Asking the owner would add a call to each lookup. | The id comes with each attach, commit and registration, and is saved in the record. An unconfirmed route refuses nobody. |

## What was not foreseen

- Once the controller refused an earlier tenant's token, that tenant's handles got `unauthorized`, and
  a writer waits for a new token after that. They used to end on seeing the new incarnation in the
  route. A refused lookup is now repeated with the handle's incarnation, to ask whether it has ended.
- The id did not close the refusal after a second adoption, since that token is older than its
  tenant. Its cause was a generation that was read as a time. The label now holds the time itself.
- The first commit made the id a required field of a tenant's state. The load tool could then not
  have driven the previous version for a comparison.

## What it cost

A request makes the same one comparison. A connection's table of tokens keeps its size, because an
entry's expiry now has 32 bits. Issuing a tenant's token takes a lookup and a request, or 5 s if the
cluster is down.

## Tokens without an id after an adoption

The former cluster may have given the name to another tenant after the backup. That tenant's tokens
without an id then read the backup's tenant. Nothing in the backup tells them from rightful ones.

| Option | Verdict |
|---|---|
| Take them all | That was the leak. |
| Refuse all from before the adoption | It needs no new field, but refuses long-lived tokens of which there is no doubt. |
| Refuse those from between the backup and the adoption | Chosen. The index lists that *gap*. With short-lived tokens it covers nearly all that are in use, so their clients need new ones. |

A gap begins with the last run that copied the tenant, which is not the last run if that one failed for it.
One gap that grows would refuse all tokens from between two adoptions, so an index has four, and joins the oldest.

A restore of another cluster's backup has the same doubt, also over a live tenant, such as one that a client created
first. A gap up to the restore would refuse a staging tenant's own tokens at each refresh. So the index records when
its tenant got the name, and the gap ends there.

A tenant that is merely created in a new cluster takes every token without an id for its name. Refusing those from before
`tidewell init` would break the manual's own order of setup, and would not separate two live clusters. Separate keys do.

## Limits

- A derived id changes from one attachment to the next once a name has had 32, and at an earlier
  version's adoption. A restore over a tombstone then also accepts an index of the same namespace from
  one of the last 32 attachments. Any other such backup counts as another tenant's, and needs new tokens.
- Tokens without an id keep [their limits](charging-at-the-front.md#which-tenant-a-token-is-for).
- The adoption of a whole bucket's copy adds no gap, since a move stops the cluster before it copies.
