# A cluster's keys end in its id

## The problem

A backup has the keys of a live bucket, and the guarantees call it harmless to copy one over the bucket.
[A restored cluster began above its forerunner](where-a-restored-cluster-begins.md), at a generation
that was the time. That orders two clusters only if their clocks do. An independent test restored three
times within 17 minutes. The second cluster was then 1,012 s ahead of the clock, the third began below
it, and the second's backup replaced the third's tenant: a durable LSN read as another cluster's page.
Its random walk through backups and adoptions broke in 8 of 21 runs. Replacing a damaged label lost the
first generation, and let former tenants in too.

Two clusters that continue one history are siblings, and no order of numbers suits both: whichever is
lower can be overwritten by the other's backup.

## The options

None was timed, since they differ in safety and size.

| Option | Verdict |
|---|---|
| Leave less room, and have the adoption wait for the clock | It still trusts clocks, and the later sibling's backup still replaces the earlier one's tenants. |
| Put the cluster's id in each index, and refuse a foreign head | The copy has overwritten the cluster's own indexes by then. |
| Draw the first generation at random | Generations must fit JSON's 53 bits and rise, which leaves about 12 random bits. |
| Copy the backup into a prefix of the new cluster | It is the simplest, but a restore would then pass every byte through one machine. |
| Name the writer in every layer reference | It changes the index's format and every place that makes a key. |
| Put the id in front of the key | Each listing of a name would merge one listing for each ancestor. |
| Put the id at the end of the key, and derive it from the generation | Chosen. |

Within one line of descent, generations rise at each adoption, so a short list of *eras* maps each
generation to its writer. One wrapper around the bucket adds the id, and drops other clusters' keys
from listings. The order of keys is unchanged, so no rule above the wrapper changed, and neither did
the index's format. A cluster that an earlier version made has the keys that it had.

## What it replaced

An adoption no longer chooses a place for each name above all that is stored or announced, since nobody
else can write its keys. Manifests no longer list the generations of vacant names. The time is still a
floor for generations, but only so that a former cluster's clients name no incarnation of the new one.

## Wrong guesses

- **Only a restore needs an era.** A copy of a whole bucket is a sibling too, if the original lives on.
  The model finds that in four steps. So every adoption begins one, and a move now costs two PUTs for
  each name: one fences a server that was left running, and one continues the head.
- **The label is enough.** Its loss was the second bug. The eras have a record of their own, which no
  backup has, and creating that record commits the adoption. The label repeats them.
- **Announcements could go.** They no longer protect the new cluster, but they still tell an interrupted
  run's heads from a server's, in a bucket without eras that has lost its label and its name keys.

## What held

The random walk held in 7 of 7 runs with the trigger left in. It checked 3.2 million pages across 64 adoptions
of backups, 88 moves and 131 backups that were copied over the bucket. Of the tests in the index's
`only_copy/eras.rs`, two fail if all clusters share an id, three without the record, and one without the fence.

## Unrelated clusters

At first only an adoption began an era. Two clusters that were each made by `init` then had the same
keys, and the backup of one replaced the other's tenants. The model shows that with the flaw `InitBeginsNoEra`.

| Option | Verdict |
|---|---|
| Add the id only to the keys of backups | It would protect old clusters too, and leave live keys alone. But a backup could no longer repair its own bucket by a plain copy, which the manual allows. |
| Begin an era at every `init` | Chosen. It begins at generation 0, so generations and index numbers are as they were. Every test and tool that takes a key apart had to learn the ending. |

`init` writes the label and then the record, so that one which loses its prefix to a first backup leaves
no record there. Three things had rested on "an era means an adoption":

- A backup may be copied into a prefix that `init` has labelled and nobody has used, and adopted there.
  That prefix now has an era, so the adoption asks whether any name has a head in it.
- An adoption compared a head's number with the manifest's. That says nothing if the backup is unrelated.
- An emptied bucket may keep its record. `init` begins another era there, or the former cluster's backup would fit.

## What remains

What version 0.2.0 or an earlier one wrote keeps its plain keys. [New backups of it](backups-of-plain-keys.md) have
none. A bucket that loses both its labels and its newest record of eras [is refused](bugs/a-lost-era-set-tenants-back.md).
