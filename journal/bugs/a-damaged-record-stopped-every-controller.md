# A damaged record in etcd stopped every controller, or made a sound tenant corrupt

An independent test of the controller, by a model, found this.

## How it showed

One bit of a tenant's record was flipped in etcd's database. If the record became unreadable, each
controller exited as soon as it won the election. If the bit raised the number in the receipt, the
tenant answered `corrupt` from its next attach on.

## The cause

Records were plain JSON, which etcd does not check, and one that could not be decoded failed the
whole load.

## The fix

A record's last field is a checksum of its name and its bytes, in etcd and in the lone controller's
file. A damaged record counts as lost, and the scan or the server's registration rebuilds it. A read
of the revocations that meets a damaged one extends no lease.

A record without a checksum is still believed, since dropping its receipt would hide a rollback. The
first leader to load it from etcd writes it back with one. Damage from before that moment is caught
only if the record cannot be decoded.

The tests are `a_damaged_record_counts_as_lost_and_harms_no_other`,
`no_flipped_bit_turns_a_record_into_another` and
`records_of_earlier_versions_are_loaded_whole_and_protected_from_then_on`.

The cost is 30 bytes for each record, and one rewrite of the records in etcd after the upgrade.
