# The WAL pays for images

## The problem

The host [asked for images](images-on-demand.md) whenever the tails filled their share of the memory. A job rewrites every
image layer in which a page has changed, so with scattered records it rewrites the tenant. The period of those jobs follows
the memory and their cost follows the tenant, so the bytes written for each byte of WAL grew with the tenant.
At `4db144c2` the steady phase of `large.toml` uploaded 30,400 MB for 2,400 MB of WAL.

The only brake was that each byte written had to end four seconds' use of a byte of memory. Any tenant passes that by waiting.

## The design

[The page table](page-table.md) can evict any flushed tail, so memory never forces an image. Memory and the disk now share
the rule that the disk had: a tenant is asked only once its deltas are half of what the job would write. Its tails
count in place of the deltas if they are larger, since deltas are compressed. The brake of four seconds is deleted.

That alone would harm a large tenant with a small hot range, whose images were always cheap. So each flush notes which
image layers it has changed pages of (`state/changed_ranges.rs`, 24 bytes a layer), and the price leaves out the others.
Misses pay that lower price too. The notes are not stored, and never decide what a job shares.

The planner's rules for depth and for heavy deltas still count all layers. Each run of images costs index memory for every
layer, shared or not, so a huge tenant should not get one at every sixteenth flush.

## Results

`tests/tenant/amplification.rs` flushes 12 MB of scattered records in simulated time, with 4 MiB of memory.
These are the bytes of layers for each byte of WAL, flushes included.

| Tenant, MiB | 4 | 16 | 64 |
|---|--:|--:|--:|
| Before | 5.6 | 18.0 | 45.6 |
| After | 2.4 | 3.0 | 2.0 |

The runs below used a prototype of the rule without the notes, which change nothing where every layer is written to.
Each is one run, on a machine that other work shared.

`large.toml` ran with a third of its pages, disk, retention and time, its full rates, and 400 MB of memory. [The full size](real-size.md#results) came later.

| | Uploaded for 800 MB of WAL | Written to the disk | p99, ms | Failed reads |
|---|--:|--:|--:|--:|
| On cores of its own | 1,930 MB | 1,955 MB | 1.97 | 0 |
| On crowded cores, with its files in memory | 1,941 MB | | | 9,820 |
| The same, and misses pay four times more for bytes that the WAL has not | 1,953 MB | | | 13,143 |

The last two ran side by side at a load average of about 100, and stalled in the same seconds. A run of the old rule at this size
got so little processor time that it took only two thirds of the WAL, so it says nothing.

The soak, with a quarter of its pages, memory and WAL and an eighth of its reads, ran for 100 s under both rules at once.
Both servers used the same cores, which explains the p99.

| | Compacted, with the setup | Jobs | Images from memory | Tails shed | Cores | p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| Before | 6,364 MB | 1,847 | 353 | 0 | 1.87 | 8.4 |
| After | 6,211 MB | 1,475 | 251 | 0 | 1.83 | 8.6 |

## The options

| Option | Verdict |
|---|---|
| Images at deltas of a quarter | Not run. Images alone then write four times the WAL, which is the whole bound of `large.toml`. |
| A higher price for the images that misses buy | Built as a prototype. It gained nothing above, and was dropped. |
| Finding the changed layers in the page table | The table cannot tell once it has shed tails, which is when the price matters. |
| Notes by fixed ranges of pages | A tenant with sparse page numbers would need a note for each page. |

## A wrong guess

**That misses would buy the same images again once the tails were shed.** Their extra reads grow with the deltas' share of the
tenant, and so does what those deltas have paid. The tenant's size cancels out, and the multiple grows with the square root of
reads over WAL. That is an estimate, and it does mean that a tenant which is read very hard can write more than the table shows.

## What remains

- A miss of a page whose tail was shed reads several layers. The mean was 2.6 at the end of the run above, and the p99 has no margin.
- The run covers a quarter of the tenants' size in WAL, so it is not a steady state. Merges add a write for each tier, and the
  planner's own test gives 8.7 bytes for each byte flushed over sixty days of a tenant of 1 TB.
- A job still rewrites every changed layer, whether or not anybody reads it, since a run of images has one position.
