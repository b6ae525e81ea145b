# A console for 40,000 tenants, and counting every read

## The page asks only the controller

The API redirects a tenant's requests to its owner, and the page could follow. But a
browser drops its token on a redirect to another origin, every server would need CORS, and an operator's
machine need not reach the servers at all. So the controller relays one tenant's state and layers. That
puts it on no data path: no page of data passes through it.

The same goes for the list. Measured on a cluster of 40,000 tenants, over loopback, median of 21:

| The page asks for | Answer | Time |
|---|---|---|
| every route, to search by itself | 5.2 MB | 22 ms |
| 60 rows: the first by name, from the middle by load, or of a search | 3 to 8 KB | 2.0 to 2.5 ms |

It asks every second, so it takes the second way. The controller keeps no index for this, and looks at
every tenant under its one lock. Each open page so takes about 0.2% of that lock's time.

There is no framework and no build step. One function of 40 lines brings the page to a new state by
changing what is there, which keeps focus and lets layers slide.

## The picture is not to scale

Pages are sparse among 64 bits, and one stratum may span a million times the log of the next. So each
stratum is a row whose height goes with the root of its length, within limits, and a gap between pages
is drawn at most three usual layers wide. Only the newest 2,000 layers are sent.

The tests passed while the picture was wrong. These were seen only in their screenshots:

- Pages within 4,096 of 2^64 were taken for "the end", and their layers shrank to slivers. The test had
  asked for a width of 3 pixels, which the style sheet gives to anything. It now asks for 30.
- A new tenant's one layer filled the whole frame, and looked like a background.
- Layers being collected below the horizon were drawn over the image that had replaced them.

Redrawing 2,000 layers took 300 ms. Three quarters of that was `toLocaleString`, which builds a
formatter on every call. With one kept, it takes 70 ms.

## Every read is counted, by its own thread

Histograms of the metrics library take a lock, so one read in 17 used to be observed. That is too few
for the reads that need the store, and still a line of cache that all readers share. Now each thread has
histograms of its own, which are added up when they are scraped. The clock is read only once a read has
had to wait, so a read from memory counts as a wait of zero. What the client sees beyond that, in
sockets and queues, only the benchmark measures.

`get --explain` has a function of its own, which takes the same steps with a look and a clock between
them. A recorder passed through the real path would have been exact by construction, but would have
put a parameter in every function on it.

`promtool check metrics` reads the older text format, in which a counter is described with its `_total`.
The library writes only OpenMetrics, so those lines are rewritten. A server with 10,000 tenants has about
175 series.

## What a new user stumbled on

Following only the README from a clean clone, and then making the likely mistakes:

| Confusing | Now |
|---|---|
| To scrub, six variables had to be copied from the output of `up`, with a port that changes. | `. tidewell-data/env` |
| To kill a server, its process had to be found. Then `up` restarted it too soon to see a failover. | `server-1.pid`, and the README also freezes one. |
| With no cluster, `tidewell status` advised running `tidewell status`. | It says to start one. |
| `up` says `server-1`, and `node drain server-1` said "invalid digit". | It is understood. |
| A scrub printed six numbers and no verdict. | It says `sound`. |
| With no cluster, `.open` in `sqlite3` waits for a minute, and the shell then goes on in memory. | Only the README: it says to wait for `ready`. |
