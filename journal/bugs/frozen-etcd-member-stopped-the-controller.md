# One frozen member of etcd stopped the controller for 10 s

## How it showed

With three members of etcd, two controllers and a tenant that was committing, one member was frozen. No lookup was answered for 10.5 s, which is
longer than a client's default deadline, and nothing could have been failed over meanwhile. Before the controller kept floors, the longest gap in the same run was 0.1 s.

## The cause

The leader answers nothing until all that it has changed is saved, and a save to the frozen member was given 10 s. The other members went on renewing
its lease, so no other controller took over. That was rare while only a change of placement was saved. Since [floors](rolled-back-index-adopted.md)
are saved too, a cluster that takes log has a save under way nearly always.

## The fix

A transaction is given only as long as the leader's lease. The term then ends, as it would if the leader itself had frozen, and the leader resigns through another member.
The longest gap in the same run is now 3.3 s.

## The test

`a_leader_whose_save_went_to_a_frozen_member…`, in `controller/src/etcd/mod.rs`.

## What it cost

An etcd that takes longer than `--lease-seconds` over one transaction now ends the term. The gap that remains, and the change of leader, are a cost of keeping floors:
a save is never sent twice, since the first might land after a newer one.

## Attempts to break it

An independent review followed, by reading, a save that lands after its shorter limit. It is still on condition of the lease of the term that it ended, so it cannot overwrite a later leader's records.
