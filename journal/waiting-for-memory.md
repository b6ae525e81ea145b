# Most of a read was waiting for memory

The figures are single runs of `peak.toml` without its last phase, on a virtual machine with 32 Intel cores whose host was shared. The same work
takes up to a third more there from one minute to the next, so only the large differences count.

## The problem

On the AMD machines the peak ran out of cores. We had blamed system calls, and planned to move the sockets onto `io_uring`. A profile showed more in a few
loads: finding a kept page took a microsecond, and so did following a page's versions. A throw-away program then measured random loads:

| Over 4 GB | Each waits for the last | Independent, or asked for ahead |
|---|---|---|
| Small pages | 576 ns | 74 ns |
| Huge pages | 297 ns | 27 ns |

A virtual machine walks two page tables at each miss. A read of one page made about nine such loads, one after another.

## What changed

- **The cache's index holds its entries itself** (`cells/slots.rs`). The library's map took three dependent loads, at addresses that only it knew.
- **A read asks for its memory first,** in three rounds, for all its pages and layers at once (`expect_reads`). Hints are apart from the logic and can change no answer.
- **Ingest, flushes and retiring ask a few records ahead.** They had loaded a batch and then worked on it, so the waiting never overlapped the work.
- **Holes in huge pages stay together.** A chunk that goes back to the system splits its huge page. Those came from wherever the log had last been, so all
  of the log ran on small pages. Huge pages went from 3.9 to 5.2 GB of about 6.
- No request writes the count of the server's `Arc`, or one lock over all tenants.

| Cores, 8 s into the peak | Before | With the first three (`285815f`) |
|---|---|---|
| Readers | 6.9 | 5.5 |
| Of that, finding pages and their versions | 1.4 | 0.7 |
| Background | 3.7 | 2.9 |
| Ingest | 2.2 | 2.1 |

That alone did not save the AMD machine, which collapsed in two runs of two. [Sparing the disk](files-nobody-reads.md) did.

## Not built

- **Records beside their page's other versions.** Reads and flushes would touch less, but appends more, and by our estimate the log would take a tenth to a fifth more memory.
- **One pass for flushing and retiring.** Retiring is in order, so a tenant's flushes would be tied to one core.
- **Sockets on the ring.** Of the readers' 2.4 cores in the kernel, the calls themselves are little. It is TCP, copying, and waking up, all of which would stay.

## Wrong guesses

- That ingest would gain as much. It still spends its time on the same lines, which we suspect readers keep taking from it.
- That the index would be smaller. It takes about 250 MB, of which 150 are counted.
- That moving the open layers' middling pieces into chunks would shrink the allocator's slack. The heap stayed at 1.7 GB, of which 1.0 had been live.
