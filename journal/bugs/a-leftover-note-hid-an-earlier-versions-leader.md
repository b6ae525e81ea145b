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

## What remains open

By the code, a running controller still waits only 3 s if a leader of an earlier version both gains and
loses its key between two of that controller's reads, and the revision does not fall. A restore can make
that look exactly like a pause of etcd, after which
[the long wait was a bug](a-long-lease-prolonged-an-etcd-outage.md). It needs both versions at once and
a setting above 3.

No rule can tell the two cases apart, since the controller's reads are the same in both, and an earlier
version leaves no other trace. `a_term_of_an_earlier_version_that_a_restore_has_erased_is_waited_out` is
expected to fail. It feeds the election the very reads after which `a_long_setting_prolongs_an_outage…`
demands a claim within 3 s.
