# A server with the wrong bucket was admitted

## How it showed

A server whose `--store` had a typo registered, was `well`, and as the lightest got the next tenants. It reported their log
durable, and after a failover they were `corrupt`. Sound tenants that were moved to it were `corrupt` too. If the other prefix held
an old copy of the bucket, the durable position fell. If it was another cluster's, that cluster's tenant of the same name was
served, and could be deleted and purged.

## The cause

A registration said nothing of the store, and the bucket had no identity.

## The fix

The bucket has a label with a random id (`remote/src/label.rs`). A server sends that id and its URL when it registers
(`server/src/cluster/membership.rs`). The leader records the first pair, and refuses any other (`controller/src/placement/bucket.rs`).
A copy has the same id and another URL, and a bucket of the same name in another store has the same URL and another id.
A server that has not been admitted also refuses to list, inspect, purge or warm, since the controller may still call its address.

The hard case is a leader that has lost its records, because the wrong server may come first. That leader takes the word of a
server that is already serving, and makes the others wait, longest those with an empty bucket.
[operations.md](../docs/operations.md#which-bucket-is-the-clusters) has the rules.

One case is left to the controllers' new `--store`: the records are lost, and for 3 s the only server that reaches the leader is a
mistyped one. The leader then sees exactly what it sees in a new cluster, so no rule can tell the two apart without being told.

## The test

`promises/bucket.rs` starts real servers on a mistyped prefix and on a copy, with the records intact and lost.
`placement/tests/bucket.rs` tries the leader's rules alone. The simulation restarts servers on an empty bucket, a copy and another
cluster's, and the history check on a mistyped prefix.

## What it cost

- Format and protocol: a new object `cluster`, a field in each server's record, and a field in a registration, whose answer may now be an objection.
  Old buckets and records are taken over with no step by the operator.
- A server reads the label as it starts, beside the probe.
- A leader with no bucket on record and no `--store` admits a server that has just started only after 2 s, or after 3 s if its bucket is empty.
- Moving a cluster to a copy of its bucket needs `--store` on the controllers.

## Attempts to break it

An independent review found two gaps. The 3 s ran from the start of the leader's term, so among servers that all started later, a mistyped one won by
coming first. They now run from the first server's request, which delays a new cluster's first server by up to 3 s if its controller has no `--store`
(`a_mistyped_server_does_not_decide_by_starting_first…`). And a serving server never read the label again, so it was refused for ever if a lost label
had been replaced while it was cut off (`a_server_that_was_cut_off_while…`).

Two cases after lost records are still open, and are expected to fail. A mistyped server that is alone for 3 s is admitted, because a new cluster's first server
looks the same (`after_lost_records_a_mistyped_server_is_refused_even_if…`). Only making `--store` mandatory would close that, and existing clusters would then not start.
With `--store`, a server whose endpoint leads to an empty bucket of the same name is admitted if it comes first (`after_lost_records_an_empty_bucket_of_the_right_name…`).
A wait would narrow that, but not close it, and would delay the first start of every `tidewell up`.
