# What a flood's neighbours wait for

**Each figure is from one run** on AMD EPYC (Zen 5), in a virtual machine whose other cores were
compiling. The server has four cores: three for read threads, and one for ingest.

## The problem

`neighbour.toml` and `flood-neighbour.toml` allow the calm tenants a p99 of 2 ms, and both missed
it. We traced context switches and socket calls for one second of each phase. I had expected queues
in the server's connections, but the server answered a calm read of a cached page within 0.05 ms of
taking it from the socket. The time went elsewhere:

| Beside | The calm reads waited for | Change |
|---|---|---|
| A flood of hits | The load tool. Its heap grows with the flood's backlog, and the first touch of a huge page took 5.4 ms on this machine. The tool's own lateness explained most of the p99. | The tool takes no new huge pages while it times reads. The servers that it starts still do. |
| A flood of misses | The submitter of disk reads. The kernel woke it on a read thread's core, which it got only at the next tick. Waits of over 1 ms took 17% of its time. | On a server without reserved cores, it avoids the cores of flooded read threads, unless ingest is busy. |
| The same | The device, twice: for one of the ring's 24 places, and then behind the flood's reads. | Beside a flood, 8 more places are for tenants with nothing queued. |
| A heavy writer | Background threads, which kept a read thread's core for 1.3 ms or more. They wrote up to 4 MB to the store's socket in one call, and checksummed 8 MiB at once. | Uploads are checksummed and sent in slices of 256 KiB. They offer the core between slices, unless flushes or compaction are behind. |

The one long stall that we saw, of 0.6 s, came while another process wrote 530 MB/s to the same
disk. The server wrote 2 MB/s then.

## Results

| Workload and phase | Calm p99 before, ms | After | The change that applies |
|---|--:|--:|---|
| `neighbour.toml`, asking | 1.88 | 0.72 | The tool |
| `neighbour.toml`, writing | 2.08 | 0.59 | Uploads in slices |
| `flood-neighbour.toml`, cached | 2.07 | 0.52 | The tool |
| `flood-neighbour.toml`, uncached | 4.84 | **2.54** | The submitter and the reserve |
| `flood-neighbour.toml`, history | 3.05 | 1.45 | Perhaps none: most seconds had about 1 ms in both |

Only the first run was traced, which spoiled one or two seconds of each phase. Its other seconds
beside the writer had 0.4 to 1.8 ms, with a median of 1.4. The floods got as much done in both runs,
to within 7%.

**The flood of misses still fails the bound.** Most of its seconds have 1.8 to 2.2 ms. The flood may
keep 72 reads in the device, and a calm miss waits behind those. The next thing to try is a lower
depth for a flood while other tenants have misses.

The submitter's placement was switched every second within one run, beside the flood of misses. The
rings' reserve was on throughout. Each range covers five seconds.

| The submitter | Calm p99, ms |
|---|---|
| On any core | 3.5 to 6.2 |
| The same, and read threads ask for longer turns, so that it may preempt them | 5.3 to 5.6 |
| And at ingest's priority | 4.9 to 5.8 |
| **On ingest's core** | 1.9 to 2.5 |
| There, at ingest's priority | 1.7 to 2.4 |

So the reserve showed no gain while the submitter was waiting for a core, and it was not timed by
itself afterwards. The submitter takes up to half a core, which is why it is not on ingest's core for
good: a flood of reads could then delay the log.
