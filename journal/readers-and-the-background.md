# The background keeps off the readers' cores

All figures are single runs of `peak.toml` without its last phase, with a connection for each tenant, on 16 Intel cores of a shared host.

## The problem

The p99 was 3.9 ms with four cores idle. Readers spent 1.0 to 1.2 s of each second ready to run and waiting for a core, ten times as much as with pooled connections.

A pool fills a few readers and leaves the rest asleep, so background threads find idle cores. With 4,000 connections all twelve readers are half busy. The scheduler lets a
waking thread in only if it has not had more than its share, and a busy reader has. It then waits for the next tick, which is 4 ms.

## The options

The first four were switched while one run went on.

| Background threads | Readers' wait for a core, s a second | p99 of single seconds, ms |
|---|---|---|
| Anywhere, as before | 0.6 to 0.7 | 2.7 to 4.6 |
| Yielding every few hundred microseconds | 0.4 to 0.7 | 1.9 to 7.8 |
| On the log's four cores | 0.2 to 0.3 | 9 to 27; the log piled up |
| At idle priority | 0.6 | Collapsed, having started behind |
| Ten readers, and six cores for the log and the background | 0.1 to 0.2 | 0.9 to 3.1, and over 18 as snapshots came |
| **The same, but the other two readers stay as a reserve** | 0.03 | 0.6 to 2.3 |

Ten readers for good would cost `ceiling.toml` a sixth. So the reserve takes only the last connections of a pool, which are used when the others are full. The background has all
cores again while reads are few or flushes are behind.

## What went wrong on the way

| Variant | p99, ms | Why |
|---|---|---|
| The background spreads as soon as the log is a quarter over its target | 2.6 | Every snapshot set that off. |
| Any connection may be dealt to the reserve | 1.15 | The first to arrive are the busiest. They now leave once connections are many. |
| Busy readers may move connections to the reserve | 3.6 | A third of the delay came back. |
| Load is counted in requests and pages | 1.2, 6.8 | A reader with cold tenants looked idle, and was given more. A miss now counts six. |
| **As it is** | 0.96 | |

Connections now also move off a reader that is 70% busy, not 85%, whenever any reader has many. Before, the busiest connection lost its helpers once it had a thread to itself.
