# The client's side of overload: a send window and a retry budget

## The problem

After a server had been frozen for 2 s under `stall.toml`, 150,000 to 600,000 retries a second arrived beside 210,000
new reads, and it never caught up. The client wrote every read to the socket at once, so a thawed server met two seconds
of old reads before the first new one. Its only brake on retries was a window for each tenant, which served the oldest
read first. That window was at least 4 wide for each of thousands of tenants in each client, so it limited nothing.

## The design

**A send window for each connection** (`client/src/connection/send_window.rs`). At most 256 pages may be in flight that
the server has not yet taken off the connection. Any answer shows that the server has taken all earlier requests, and a
full window sends a ping to get one. Other reads wait in the client, with tenants in turn and each tenant's newest read
first. One turn in seven goes to the oldest, which keeps the server's read watermark from moving on. A read that is admitted at once costs a few comparisons under a lock that it already took.

**A tighter limit on old reads.** A read is old once it began 25 ms ago, whether it has been queued or is being retried.
Old reads go after new ones, and at most 128 pages of them are unanswered. Each `overloaded` halves that limit, and it
rises by one page every 25 ms. The count starts again every 25 ms, so old reads that wait at the server do not stop others.

**A retry budget for each server** (`client/src/retry_budget.rs`). A retry of a read takes a token, and returns it if it
succeeds. Ten successes earn a token, time adds 100 a second, and the bucket holds 100. A read without a token waits until
its deadline, with tenants in turn and each tenant's oldest read first, so that the server's page cache does not move
on ahead of the backlog. It needs no token for a new owner, nor after `not_yet_ingested`, since
it has then waited at the server. Writers and operators are outside the budget, because reads may be waiting for them.

A tenant with 64 pages unanswered already moved to connections of its own kind, so a flood does not even share a window
with modest tenants. There are five constants: the window, the 25 ms, the ratio, the floor and the bucket's size.

## Numbers

`cargo test -p tidewell-client --test overload -- --nocapture` runs the real client on a paused clock, against a model
of a server that answers 20,000 reads a second, newest first, and refuses reads when 500 are waiting. The ranges are
from 24 runs. The old client was run once, with a load of 10 s in the first row in place of 11 s.

| Load | Before | Now |
|---|---|---|
| A freeze of 1.5 s at 70% of the capacity | 67,205 refusals. New reads then had a p99 of 1.8 s. | 797 to 1,098 refusals. 1.0 to 1.4% of new reads took over 5 ms. The backlog drained in 3.5 s, which is all the spare capacity. |
| A freeze of 2.5 s, in which the client gives its connections up | not run | 256 to 269 refusals. The backlog drained in 5.9 s. |
| Twice the capacity for 4 s: 160,000 reads with a deadline of 2 s | 76,833 retries, 116,353 answered | 31,501 retries, 99,570 answered |
| 5,000 reads that are always refused, for 10 s each | 23,504 retries | 1,193 retries |
| 20,000 reads that are each refused about once, and no new ones | drained in 1.1 s | 1.2 s |

Both clients keep the server busy while a surge lasts. The old one answers more in all, because it served old reads
first and so had younger ones left when the surge ended.

A read that is answered at once costs about 0.1 µs more than before: 1.55 µs against 1.45, the best of 100 rounds of
50,000 reads on one thread of a busy machine, with the model server's work included.

## What failed, and what was rejected

- **A limit on all unanswered reads** lets reads that wait for log or for the store fill it. The client cannot tell them
  from reads that wait for a core. Hence the two limits: a lenient one for new reads, and a strict one for old reads.
- **A budget without refunds** was rejected by arithmetic. A backlog of 400,000 refused reads would drain at a tenth of
  210,000 a second, which takes 19 s, and reads have 10. With refunds the budget bounds the retries that fail, which
  are the wasted ones. So all retries can be more than a tenth of first attempts: a fifth in the surge above.
- **A fixed limit on old reads** gave 27,800 refusals after the shorter freeze, whether it was 32 or 128 pages. A refusal
  comes at once and made room for the next old read, so the whole backlog was refused one by one. Halving the limit did
  not help either (27,400) until a refusal stopped making room. Without the halving, that alone gave 22,500.
- **Doubling the limit again** after an overload, in place of adding one, gave 2,200 refusals against 870.
- **We expected a p99 of 5 ms for new reads while the backlog drains, and were wrong.** The client sends every new read
  at once. But a server that serves the newest arrival first takes old reads for new ones, and puts about 1% of the
  new reads behind them until the backlog is gone. Only a read's age on the wire could cure that.

## With a real server

[The server's page](serving-without-collapse.md#results) has runs of `stall.toml` and `surge.toml` with this client. The
client's part in them was not measured alone. Against the old server, a small imitation of the first ran on a
machine that was far too busy for its figures to count. At 30,000 reads a second neither client failed a read. At 60,000
the server's two shared cores were saturated, and both did: the old one 111,558 with 2.2 million retries, and the new
one 23,853 with 85,257.
