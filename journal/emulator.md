# An emulator that tests can steer and that the benchmark does not wait for

**The problem.** The promises are about late, lost and racing requests, so tests must be able to cause
them in a chosen order. The benchmark needs the same store to move about 1,900 MB/s and 20,000
requests/s from four cores.

**Faults live inside the S3 operations.** The obvious place is a layer in front of them. But a write
can only land after its sender has died if its body was taken in first, and `object_store` sends even
a single delete as a batch whose keys are in an XML body. So each operation announces itself, takes
in its body, and then waits. Only spoiling the reply is done outside. The layer in front was not built.

**One file for each key, named by the key's hash.** A rename then replaces an object atomically, and
a lock picked by the same hash makes a conditional write one step. The price is that the directory
cannot be browsed by key, and that a start opens every file: 4.6 s for 577,000 objects.

**Short chunks wait only their share of the link.** With 100 large transfers taking turns in 256 KiB
chunks at 1,250 MB/s, an 8 KB read would by arithmetic wait 21 ms for its turn. It now waits the same
fraction of the round as it is of a chunk, which is under 2 ms on a paused clock.

**Wrong guesses.**

- We expected signatures and copies to be the cost. SHA-256 was about 1% of a profile of small
  requests, and glibc's allocator over 20%. With `mimalloc`, 8 KB GETs went from 21,000/s to 52,000/s
  in one run and 29,000/s in another, on a machine busy with other work.
- The change feed began with pages of 1 MB, so that encoding one would not delay other requests. With
  2,000 PUTs in flight, its reader had not reached 50,000 changes when about 107,000 had been made.
  We took the cause to be that each read queues behind the open requests. With pages of 32 MB, encoded
  on another thread, it stays within 1 s at 25,900 changes/s, and within 45 ms at 13,400.

**Not explained.** On a full link, small GETs had a p50 of 22 to 25 ms but a p99 of 49 to 137 ms, where
20 ms was asked for. The link's schedule does not account for that. The cores were shared with other
work, and we have not measured on an idle machine.

## Its speed

`cargo run --release -p tidewell-emulator --example load -- /dev/shm` pins the emulator to 4 cores and
drives it through `object_store`, 4 s a row. These are two runs on a 32-core development VM. Other
work shared those cores, more so in the second.

| Load (latency is 20 ms, constant, after the first row) | First run | Second run |
|---|---|---|
| 8 MiB PUTs beside 8 MiB GETs, no limits | 1,137 + 3,259 MB/s | 1,053 + 2,942 MB/s |
| one 256 MB GET; one PUT, at 90 MB/s (2.86 s is exact) | 2.87 s; 2.88 s | 2.88 s; 2.91 s |
| 10 senders of such PUTs beside 64 of GETs, on a 1,250 MB/s link | 704 + 1,233 MB/s, 2.5 cores | 522 + 1,178 MB/s, 2.2 cores |
| 8 KB GETs beside those: p50, p99 | 22 ms, 49 ms | 25 ms, 137 ms |
| 8 KB GETs, 500 in flight | 21,200/s, p50 23 ms | 18,200/s, p50 26 ms |
| 8 KB GETs, 2,000 in flight | 52,000/s | 28,700/s |
| new 100-byte objects, 2,000 in flight, up to 570,000 held | 28,900 to 41,900/s | 46,200 to 50,300/s |
| 4 KB PUTs with bodies in the feed, 300 in flight | not run | 13,400/s, reader at most 45 ms behind |
| the same, 2,000 in flight | not comparable | 25,900/s, reader at most 1 s behind |
| start with 580,000 to 590,000 objects | 5.1 s | 4.6 s |

Give it cores of its own. Timers add about a millisecond to each delay. The figures are with `mimalloc`,
which the `tidewell` binary used then; with glibc's allocator small requests reached only 14,000 to 22,000/s.
