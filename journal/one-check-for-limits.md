# One check for a tenant's limits

## The problem

An append reaches the store by four routes: one batch in a memtable, several batches in a memtable,
written through, or in parts. Each had its own selection of the checks. Independent tests by models
[passed the rate](bugs/parts-ignored-the-rate-limit.md) with parts, and passed the size with
[unfinished entries](bugs/abandoned-parts-filled-the-bucket.md),
[drops](bugs/drops-grew-a-full-tenant.md) and [merges](bugs/cuts-multiplied-a-limited-tenant.md).

## The rule

A whole append is its own only part. Every part passes `check_limits` before it is taken, again
after each hold for admission, and is charged when it is taken. The limit on size assumes that log
stores no more than its own length. Three things break that assumption, and each is bounded where it
arises: cuts reserve room, a full tenant's drops must empty pages, and abandoned uploads are swept
at once.

## The options

Only the chosen options were built. The others were judged by reading.

| Problem | Option | Verdict |
|---|---|---|
| Abandoned uploads | Count them as stored until the daily sweep. | One refused entry would leave its tenant `full` for a day. |
| | Delete the layers that the parts have reported. | This misses half-written parts and multipart uploads, and is a second path that deletes. |
| | Sweep at once, and hold a third upload back. | Chosen. It costs five listings, and only for tenants that have the limit. |
| Repeated drops | Read each page's last version. | A drop would read the data that it drops, and not only the tables. |
| | Mark zeros in the tables. | Exact, also across owners, but a new layer format. |
| | Allow a fixed number of bytes. | A large tenant could not drop all of its pages. |
| | Remember where the run of drops began. | Chosen. It is one position, and holds through merges. |
| Drops of nothing | Refuse them all. | A writer sends in order, so one needless drop would block the useful ones behind it. |
| | Allow 1 MiB. | Chosen. |
| Cuts | Count all log at its worst expansion, about sevenfold. | A tenant could write only a seventh as much in an outage of the store. |
| | Reserve room for each cut. | Chosen. |

## Wrong guesses

Cutting only at the ends of entries looked sufficient, since the reported case has huge entries.
With one record in each entry, a merge still reached 2.2 times the limit, and memtables 2.4 times.

The first draft held every append while abandoned uploads waited for their sweep. In an outage that
would have stopped a tenant whose memtables had room. Only appends that would upload wait now.

A place in the queue for memory was first [ended after 10
s](bugs/refused-parts-stopped-other-drops.md) of silence, which starved a slow writer.
