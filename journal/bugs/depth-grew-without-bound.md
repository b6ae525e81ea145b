# Small deltas and a busy disk let depth grow without bound

## How it showed

After a burst, a server of 500 MB read up to 256 layers for a page. Its compaction stood still for 50 s with 550 jobs waiting, and no append
was slowed. In `soak.toml` the disk always counts as busy, and compaction stayed put off until it was too far behind.

## The cause

- Debt discounted small deltas, and looked at only 60. A server that is short of memory flushes only small ones, so a deep tenant got
  neither priority nor speed, and no back-pressure.
- A merge looked up every page in the tables beneath it, and kept none. With a full cache it loaded them again for each page.
- Each job waited for a busy disk anew, and then rested seven times as long as it worked.

## The fix

Jobs are ordered and paced by the plain number of deltas. Against ingest a tiny delta counts for at least a quarter, so a tenant is slowed
from 144 and held at 240. That least weight does not apply to deltas that compaction had no chance to merge as they came: those of an
earlier owner, of a pause, or of log that an outage kept from being durable in time.

A merge keeps the current table of each stratum beneath it, up to 8 MB or its share of the memory. Compaction defers to the disk only until
that has been busy for a minute.

## The test

`tenant/tests/tenant/depth.rs` has one for each part, and one that a backlog holds no log back.

## What it cost

Readers share a disk that stays busy with more compaction. A tenant that commits tiny flushes faster than they can be merged is slowed.
Neither was measured, and `soak.toml` has not been run again.

## Attempts to break it

An independent review found that depth still has no bound [while no layer can be read](one-failed-read-discarded-a-compaction.md#attempts-to-break-it).
