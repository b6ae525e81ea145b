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
[object-store.md](../../docs/operating/object-store.md#the-cluster-label) has the rules.

A server also leaves a note in its directory of the bucket with which it was admitted (`server/src/cluster/directory_note.rs`). A leader with no bucket on
record refuses a server whose bucket has changed since, unless the controllers' `--store` names the new one.

## The test

`promises/bucket.rs` starts real servers on a mistyped prefix and on a copy, with the records intact and lost.
`placement/tests/bucket.rs` tries the leader's rules alone. The simulation restarts servers on an empty bucket, a copy and another
cluster's, and the history check on a mistyped prefix.

## What it cost

- Format and protocol: a new object `cluster`, a field in each server's record, and a field in a registration, whose answer may now be an objection.
  Old buckets and records are taken over with no step by the operator.
- A server reads the label as it starts, beside the probe.
- A leader with no bucket on record and no `--store` admits a server that has just started only after 2 s, or after 3 s if its bucket is empty.
- With `--store`, it still makes a server with an empty bucket wait 3 s, since the endpoint may be wrong. `tidewell up` gives every server the same endpoint, and does not wait.
- A file `note` in each server's directory, which a start waits at most a second for, and an optional field in a registration. A directory must be erased before it serves
  a new cluster on a new bucket, unless that has another URL which the controllers name.
- Moving a cluster to a copy of its bucket needs `--store` on the controllers.

## Attempts to break it

An independent review found two gaps. The 3 s ran from the start of the leader's term, so among servers that all started later, a mistyped one won by
coming first. They now run from the first server's request, which delays a new cluster's first server by up to 3 s if its controller has no `--store`
(`a_mistyped_server_does_not_decide_by_starting_first…`). And a serving server never read the label again, so it was refused for ever if a lost label
had been replaced while it was cut off (`a_server_that_was_cut_off_while…`).

It also found that after lost records a mistyped server was admitted if it was alone for 3 s, and with `--store` one whose endpoint led to an empty bucket of the same name was admitted
at once. The note closes both for a server that has run before (`after_lost_records_a_mistyped_server_is_refused_even_if…`), and the wait lets any other server come first
(`after_lost_records_an_empty_bucket_of_the_right_name…`).

A later review found that a server which had failed to lock its directory still read and wrote the note there, although the directory may then be another process's. It now keeps no note
(`a_server_that_could_not_lock_its_directory…`). A note that hangs holds nothing up (`a_note_that_hangs…`).

## What remains

Take two histories. In the first, a new cluster is started with one server on an empty bucket. In the second, a cluster loses its records, its servers are down or cut off, and a server with an
empty directory is started on a wrong, empty bucket. The leader has no records and hears of one server in both, and that server has the same settings, directory and bucket in both. It must be admitted in the first and
refused in the second, and no wait is long enough, since the other servers may be away for any time. Only the operator can tell the two apart, as `--store` on the controllers does for the prefix.
`a_mistyped_server_is_refused_although_it_is_new…` in `promises/bucket.rs` is expected to fail for ever.
