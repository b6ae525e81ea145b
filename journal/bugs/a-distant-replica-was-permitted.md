# `endpoint add` permitted a distant replica

## How it showed

An independent test of the operator's tools, by a model, found it. A replica got each object 30 ms
late, and requests took 400 ms to reach it. It was permitted, and a commit that a server made
durable there was lost.

## The cause

The two writes of a race left together, but did not arrive together. The original won every race,
and its object was replicated in time to refuse the other write.

## The fix

The loser of each race gets a longer head start in the next. Each of four series must see the winner
change eight times after a step of at most 2 ms. Around that head start, two stores both accept
their write.

## The test

The index's `tests/upgrade/endpoints.rs` has replicas in both directions, and true endpoints with up
to 400 ms of jitter.

## What it cost

The proof takes some dozens of round trips of the slower path, and up to 250 if it has much jitter.
It took 25.
