# Numbered indexes that are only ever created

## The problem

A tenant had [one index object](one-conditional-index.md), which each commit overwrote by a
conditional PUT. That is safe while only servers write the bucket. But an operator who copies a
backup over the bucket sets the key back, and the result looks exactly like a crash before a commit.

About 30 bug pages came from that, and each fix added a mechanism: floors in the records, a floor
marker after each commit, seals, three kinds of origin, eras, and a review of every deletion that
had waited. They were rules F1 to F10, about 1,500 lines of their own and 600 more inside attach and
deletion. No model covered them, and seven known ways to lose data remained. A small flush took
three PUTs in series, an attach five round trips and three PUTs, and a creation eight round trips.
Commit `1d36d9b` has that design.

## The options

| Option | Small commit | A backup is copied over the bucket | Verdict |
|---|---|---|---|
| One key, with markers | 3 PUTs in series | The tenant goes back, and that is usually noticed. | What we had |
| One key, without markers | 2 PUTs | The tenant goes back unnoticed if the records are lost too. | It loses data. |
| Numbered indexes, of which all old ones are deleted | 1 PUT | Nothing changes. | A stalled owner writes a deleted number again and believes that it has committed. The model finds this as `DeletesAttachIndexes`. |
| The same, with a listing after each commit | 1 PUT and 1 LIST | Nothing changes. | It doubles the latency and the price of a commit. |
| Numbered indexes, and each attach index is kept for ever | 1 PUT | Nothing changes. | Chosen |

Only the first and the last were built. Since an index object is immutable, it can also carry the
flushed layer, which is what takes a commit from two PUTs to one.

The tests count the requests: a small commit is one PUT, and an attach is one PUT in four round
trips, or three with a receipt. The 2,999 old indexes of a minute at 50 commits a second are deleted
by at most seven requests.

## What it costs

- A lost head looks like a commit that never happened. A missing root used to be `corrupt` by
  itself. Now that takes a receipt, an object of a later generation, or a missing layer, and `scrub`
  has no receipts.
- An owner no longer notices at its next commit that keys were removed.
- The fence is one object. A lifecycle rule that removed attach indexes would let a stalled owner
  report a commit that is lost.
- Durability rests on one bound on time, because a listing is not atomic: 30 s on one clock must be
  under two minutes on another.
- Attach indexes pile up, at an estimated 1 to 15 KB each. They do not slow the search for the head,
  which sorts first.
- An owner no longer pauses after 64 commits to let an attach in. The model of the race shows that
  such pauses do not guarantee a win anyway. A revocation stops the owner instead.

## What changed while it was built

- **A layer's place is set late.** Readers share a flushed layer before its commit, and a compaction
  may commit in between, so the flush cannot know the number of its index. Making a second `Layer`
  at the commit would have broken pinning, which goes by the `Arc`. The committer sets the place
  through the shared reference.
- **A failed attach must not write.** The first version wrote its attach index and then read the
  chunks. With a lost chunk, each retry would have left one more object that is never deleted. An
  attach now reads the chunks first if the head is itself an attach index.
- **An ordinary attach refuses a damaged head.** At first it copied the head, to fence a forced
  change that might be on its way. That changed the ETag which the operator's next request had to
  name, and needed a way to release a damaged index. Nothing promises that a timed-out request is
  cancelled, so both went.
- **A forced change does not always stop the sweep.** The design marks the borrowers as unknown
  after every forced change. No branch can exist yet, so that would only have kept every forcibly
  deleted tenant's data for ever. The flag is set only if the last readable head had borrowers.
  Branching must change that.
- **An attachment that has ended deletes no more indexes.** A restore copies its layers to new keys,
  but after a rollback it at first used the lost index numbers again. The former owner's queue of deletions,
  which is two minutes long, would have removed the restored head. A forced change now also
  [skips the lost numbers](backup-and-restore.md#the-lost-numbers), so this only protects the source
  of such a restore.
- **A purge deletes as it lists.** As a plain sweep it listed everything first, so a large purge
  that was always cut short would never have advanced. An old test demanded progress. A tombstone
  without retired indexes keeps no object, so it needs no complete listing.

## The models

The design was first checked by three Python scripts, which `testing/model-check` now replaces. The
port at first reported that a creation could land after a lookup had denied the name. The fault was
in the port: it let the second leader's lookup begin before that leader's term. That is the very
condition of rule 12, so the mistake showed that the condition is needed.
