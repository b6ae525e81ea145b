# A leftover note hid a leader of an earlier version

An independent test of [the election](../one-leader.md), by a model, found this.

In a rolling upgrade with `--lease-seconds 12`, a leader of the earlier version was cut off, and etcd
was restored. A new controller took the note in the snapshot for proof that the last leader relied on
3 s at most. Both led for 8 to 9 s.

A controller now waits for its whole setting unless the note names the term that it last saw in office
and the revision has not fallen. A gap in its reads no longer shortens a wait that has begun. With a
setting above 3, an election after a start or a restore is therefore slower. The rule only lengthens
waits, which the model `election` already allows.

The test is `a_note_from_a_snapshot_hides_no_leader_of_an_earlier_version`.

## How it ended

One case remained, which no rule could tell from a pause of etcd, after which
[the long wait was a bug](a-long-lease-prolonged-an-etcd-outage.md): a leader of an earlier version that both
gained and lost its key between two reads. Since 0.3.0 all programs of a cluster have one version, so no leader
relies on more than 3 s. The longer wait and its tests are deleted.
