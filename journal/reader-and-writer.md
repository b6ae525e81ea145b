# An attachment is a reader and a writer

## The problem

`Attachment` had 30 fields. Every background job took all of it, and it called back into the jobs,
so 26 files of the engine formed one import cycle. A cached read needed an `Attachment`, which needed
a committer and a lease. So nothing but an owner could have used the read path.

## The options

| Option | Verdict |
|---|---|
| Give each job a trait with just what it needs | It breaks the cycle, but adds a trait with one implementation for each job. Not built. |
| Replace the standing jobs by one pure `next_job(state)` | It would change scheduling, whose tests depend on timing. Not built. |
| **Divide the fields, and move the code that the state called** | Chosen. The engine's 323 tests passed unchanged. |

A `Reader` is made from an index alone, and the read path sees nothing else. A `Writer` has the log,
the committer and the lease. The cycle had few real edges: the state held three types that were
defined beside their jobs, the commit asked compaction one question, and the overdraft knew of
attachments. Moving those was enough.

## A stratum's end

Readers assumed that a layer holds nothing above the end of its stratum. A branch or a restore to a
position will break that, since it shares a layer that goes on. A source of a read and an input of a
compaction now carry that end. It bounds the search for a base too, or a base above the end would
start the chain. `tests/tenant/stratum_end.rs` builds such a layer by hand.
