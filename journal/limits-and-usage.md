# Limits and usage for each tenant

One tenant had taken 164,000 reads/s, and nothing could cap it. For billing there were only stored bytes
and current rates. The options below were compared by reasoning, and only the chosen ones were built.

## Which size is limited

| Option | Verdict |
|---|---|
| The highest page written | Cheap, but it means nothing where page numbers are sparse. |
| The pages with contents | An append would have to look each page up in the layers. It also ignores history, which is most of the bill. This is reported as the logical size, and is counted from tables on request. |
| The bytes of the index's layers | Chosen. Every index has the figure, and drops and the horizon both lower it. |

## A resend must not find the tenant full

The first idea was to refuse an append if the index is over the limit. But a compaction can take the index
over while acknowledged log is not yet durable, and after a crash the next owner would refuse that log.

| Option | Verdict |
|---|---|
| Record the ingested position in the index that goes over | The next owner can itself go over halfway through the resend. |
| A period of grace after each attach | Inexact both ways: a writer may come later, and a bulk writer adds gigabytes in it. |
| The writer flags a resend | It trusts the tenant, and changes both protocols. |
| Each index records how much log its owner could have acknowledged | Chosen (`engine/state/size_limit.rs`). It costs one number, and only under a limit. |

Log that is not durable counts uncompressed, so an owner flushes and looks again before it says `full`.

## Rates

`overloaded` would have narrowed the send window of a connection that other tenants share, so a limit has its
own code. The token bucket is the one that the controller had for lookups. It may be overdrawn, so a request
that is larger than the burst needs no special case.

## Counting reads

Placement had used a sample: each thread booked every 61st read, as 61, to the tenant that made it. That is no
basis for a bill. One atomic counter for each tenant would be a second cache line that every read takes from other
cores. Each thread now has a table of 8 bytes for each tenant, and placement uses the same counts.
In a loop over 4,000 tenants on a busy AMD EPYC (Zen 5), three runs in turns took 6.2 to 8.4 ns of one thread for a count,
and 6.1 to 7.1 ns with the sample. That loop keeps the table in the cache. A whole server was not compared.

## Saving the counts

A timer would cost a PUT for each read-only tenant in each period: hourly for 4,000 tenants, 2.9 million a month.
The controller's records can be rebuilt from the bucket, and counts there would end that. So commits carry the counts,
and an operator chooses how often to pay for more. A total that includes unsaved counts would fall at a crash,
so the two are reported apart.

In a single run on the Zen 5, `cost.toml` passed with 1,562 USD a month of requests, against a limit of 4,600, and a p99 of 0.18 ms.
