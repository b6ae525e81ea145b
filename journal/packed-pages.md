# Packed pages on the wire, and what a hit costs

## The problem

A plain answer takes 8,214 bytes, so the peak's 300,000 reads a second take 19.7 Gbit/s. The aim was 12. The page cache
already holds each page compressed, but as a packed base with small records above it, and the memtables hold more
records. With log arriving, a hit rests on five or six records, so the base alone is seldom the answer. Compressing the
finished page again with LZ4 takes 14.6 µs, which is as much as the whole read.

## Designs

- **A. The server applies the records.** It copies the base if no record lies above it. Otherwise it builds the page and
  leaves out the runs of zeros.
- **B. The client applies the records.** The server copies the base and the records.
- **C. B for bases that took LZ4, and A for the others.**

Commit `4699d6e` has all three. The workload has 5 tenants of 32,768 pages and 1,000 of 128, with the skews of
`peak.toml`, 65 MB/s of log and 100,000 reads a second of one page each, nearly all hits. The server had 4 of the 8 cores of
an AMD EPYC virtual machine. CPU is that of the read threads, kernel included. The designs took turns, on three seeds.

| | Synthetic: bytes a read | µs a read | Rows: bytes a read | µs a read |
|---|---|---|---|---|
| Plain pages | 8,214 | 12.5, 12.3, 13.8 | 8,214 | 15.0, 15.8, 14.7 |
| A | 4,270 | 10.3, 13.7, 13.8 | 7,600 | 16.5, 15.7, 14.9 |
| **B** | 4,570 | 10.3, 12.8, 12.8 | 5,630 | 13.9, 13.8, 13.1 |
| C | 4,270 | 13.7, 13.9, 12.0 | 5,630 | 10.3, 12.8, 11.6 |

On rows, B and C run the same code for nearly every page, so the gap between them shows how noisy the CPU figures are. A
run in which the threads happen to wake less often is up to 3 µs cheaper. The bytes varied by less than 0.3%. In two of A's runs on synthetic pages, the
10.3 and the 13.7, the load tool itself sent reads over 20 ms late, and we did not find out why.

A reaches the aim only because synthetic pages are half zeros. On rows it saves 7%. C saves 300 bytes on synthetic pages
alone, for one more rule and a page that must be built. **We kept B.** At 300,000 reads a second its answers come to 11.0 Gbit/s on
synthetic pages and **13.5 on rows, which misses the aim:** a base of rows is 4.7 KB by itself, and the rest is records and the pages that are
not copied.

## What B costs

- **Clients apply records.** The four changes are part of the protocol already, since writers encode them, and a client
  that does not ask is not affected. The server still keeps redo behind its trait. A server with a real database's redo could not send
  records to these clients, but it would need no new format: a packed page with no records is A. It would need a
  new request for clients that have that redo.
- **An answer shows earlier versions of the page.** Those are versions that the same token may read, unless they are below the
  horizon. So a cached page notes the position of its first record, in 8 bytes, and a base that was replaced at or below the
  horizon is not sent. Such a page goes as in A. A tenant with a very short retention therefore saves less.
- **The client does the unpacking,** which is 2.2 µs for a page of rows, and allocates the page.

Every copy out of the page cache is still checked against its checksum. A miss, a read that refreshes the cached page, and a
page whose records would outgrow it are built as before, and sent as in A.

A client asks once for each connection, and does not wait for the response. An old server refuses that one frame and sends
plain pages, which the client must take anyway. A new kind of read would have needed a fallback and a retry.

The client pays for what the server saves. In the runs on rows below, each of the load tool's two reading threads made
50,000 reads a second. LZ4 took 12% of their time, and the p50 rose by 12 or 13 µs. The p99 was 0.32, 1.5 and 3.0 ms
against 0.12, 0.19 and 1.6, and the tool's own lateness rose with it.

## What a hit costs

The aim was 15 µs at one page a request, and 25 with a connection for each tenant. These are µs of the read threads for
each page, on the same machine, which has three read threads. *Before* is `45e08cc`. *After* has packed pages, builds each
frame in one piece, and sends a single piece by `send` and not by `writev`. The builds took turns. Unless a row says otherwise,
there are 1,000 tenants of 128 synthetic pages, all cached, and no log.

| Load | Before | After |
|---|---|---|
| **100,000 reads a second** | | |
| Pooled connections | 11.7, 11.9, 10.7 | 11.7, 10.5, 10.2 |
| Pooled, TLS and tokens | 12.8, 14.2, 12.0 | 9.3, 12.8, 14.1 |
| A connection for each tenant | 11.2, 15.9, 12.7 | 11.5, 15.1, 12.9 |
| One for each tenant, TLS and tokens | 14.7, 14.2, 17.8 | 15.4, 15.7, 17.1 |
| Pooled, the first workload, synthetic | 11.7, 10.1, 13.3 | 11.4, 11.9, 11.9 |
| Pooled, the first workload, rows | 13.3, 15.0, 16.4 | 12.4, 13.2, 14.4 |
| **40,000 reads a second** | | |
| Pooled connections | 18.4, 17.6, 19.1 | 18.0, 18.2, 16.1 |
| Pooled, TLS and tokens | 20.5, 17.5, 19.4 | 17.7, 12.6, 19.6 |
| A connection for each tenant | 18.3, 19.1, 18.6 | 17.3, 17.9, 20.7 |
| One for each tenant, TLS and tokens | 22.2, 22.8, 20.0 | 22.9, 20.2, 21.0 |
| **300,000 reads a second, 8 pages a request** | | |
| Pooled connections | 5.0, 3.6, 4.5 | 4.0, 3.0, 3.6 |
| Pooled, TLS and tokens | 5.5, 6.5, 6.0 | 4.8, 5.0, 4.4 |

**At one page a request on synthetic pages, the change is within the noise.** It saves 1 to 2 µs on rows, and a fifth at 8
pages a request. The cost depends on the rate *for each thread*: pooled reads ran on two threads, and woke a thread 0.3
times for each read at 100,000 a second and 0.6 times at 40,000. So the aims are met at 100,000 reads a second on this small
server. A server of 16 cores spreads the same rate over more threads, and should be nearer to the rows for 40,000,
where **pooled connections miss the aim by 1 to 3 µs.** We did not measure that server.

The kernel has 55 to 70% of the profile, copying has 5%, and no function of ours has 3%. To see what another way of waiting could gain, we
timed a server in C that does nothing but answer 64 bytes with 4,400, on one thread, with Poisson arrivals on loopback:

| µs a request | 20,000 a second | 50,000 a second |
|---|---|---|
| `epoll`, `recv`, `writev` | 10.4, 10.5, 11.3 | 7.7, 7.3, 7.9 |
| `epoll`, `recv`, `send` | 9.9, 10.8, 11.6 | 7.0, 7.2, 7.5 |
| `io_uring`: multishot receive, and one system call for each round | 11.7, 12.3, 11.8 | 7.6, 7.4, 8.1 |
| `epoll` after a pause of 50 µs, to gather requests | 16.1, 16.4, 16.5 | 7.9, 7.4, 9.0 |
| The same with 100 µs | 11.3, 13.0, 13.6 | 5.4, 5.0, 6.0 |

So about 11 of our 18 µs are the price of TCP and of waking a thread in a virtual machine. Sockets on `io_uring` would gain nothing. A
pause pays only on a thread that is already cheap, and adds over 50 µs to the mean wait. We built neither.

We did build a balancer that **gathers a light load on few threads** (`cc4e7a4`): a connection leaves a thread that is not
busy for the first thread that then stays below 40% busy.

| Load | Without | With |
|---|---|---|
| 40,000 a second, pooled | 17.4, 17.1, 17.5 | 13.2, 12.2, 13.0 |
| 40,000 a second, a connection for each tenant, TLS | 23.0, 18.0, 22.6 | 20.7, 19.6, 21.1 |
| 50,000 a second, pooled, rows with log | 15.8, 16.7, 17.0 | 16.4, 16.3, 15.3 |
| 100,000 a second, pooled | 10.6, 10.0, 10.0 | 11.2, 10.6, 11.3 |

It meets the aim at a light load, when cores are idle anyway. It gains nothing at 25,000 requests a second for each thread, which is
about what the peak has. It also moves the connections of pools, which [once cost a core at the peak](peak.md#one-connection-for-each-tenant),
and we did not run it at that size. We removed it.

## The load tool

With a connection for each tenant, the tool dealt tenants to its threads by their number. By the skews of `peak.toml`, the first
of eight threads then had 53,000 requests a second and the last 15,000. With TLS, a thread that makes 50,000 requests a second is near its limit: in
such runs above, the p99 of its lateness was anything from 0.1 to 33 ms. Tenants are now dealt by load, so the busiest thread should have the
27,000 of the busiest tenant.

## Wrong guesses

- That halving the bytes would show in the CPU at one page a request. On loopback it is lost among the wake-ups.
- That encryption is the cost of TLS. It is 3% of the profile, and the rest is spread over `rustls`.
- That TLS hands the server one request at a time, so that answers are not sent together. `tokio-rustls` already reads all that has come.
