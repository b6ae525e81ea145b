# The serving lease: a replaced owner stops before its successor starts

The index fences a replaced owner's writes, but nothing [ended its service](bugs/a-replaced-owner-served-for-ever.md). We want
this: once a higher generation has answered, or a deletion has been confirmed, no lower generation answers a request that is sent
afterwards. An owner that is cut off from everybody cannot learn that it was replaced, so it must stop by the clock.
[index-protocol.md](../docs/index-protocol.md#the-serving-lease) has the rules. This page says why they are as they are.

## The designs that lost

| Design | Why not |
|---|---|
| Tell the old owner, and have a cut-off one check its indexes every 5 s | It was the first mend. It bounds the window and does not close it, and an owner that reaches nobody is stale for ever. |
| Clients check the route for every read | It puts the controller on the data path, and protects no client that skips it. |
| Leases from the store alone | Cached reads would stop in an outage of the store, and every busy tenant would cost a GET each 1.3 s. |
| Leases from the leader alone | Reads would stop without a controller. And a new leader may have old records. |
| Any accepted heartbeat renews every tenant that has no detach pending | The removal of a server forgets its pending detaches while its heartbeats are still accepted. So the leader lists what a server owns, and not what it has lost. |
| The length as a flag | A new owner cannot know how long the leases of all its predecessors were. |

## Details that matter

- **A lease runs from the sending of its proof.** The answer may be delayed for any time, and says only what was true at some
  moment after the sending.
- **A request is judged by its arrival.** If it were judged by the present, a store that takes more than 2 s would give only leases
  that are over when they come, and no request would ever pass.
- **The wait is not part of the attach call.** The controller has 256 calls under way for each server, so 4,000 tenants would take
  16 waits to reach one survivor.
- **Only the generation just before cuts the wait short, and only if it had opened.** One that never opened says nothing of the leases
  before it. Without this shortcut, every planned move would pause for 2.1 s.
- **A detach is answered before the files are dropped,** or the pause of a move would grow with the tenant.
- **A controller waits before it claims the lead, and not after.** Otherwise a term could end during its own wait, and the next
  controller would take that end for proof that all earlier terms were over. It tells the end of a term from a wiped etcd by etcd's
  revision, which a term's end raises and a loss of data lowers.

## What it costs

These follow from the constants. The benchmarks have not been run again.

| Case | Effect |
|---|---|
| A read | A few loads from a cache line that is written 2.5 times a second. |
| A planned move, a drain, a forced move from a live owner | Requests pause for a detach and one more call. |
| A first creation, a deletion by the owner | Nothing. |
| A failover, a restart with tenants, a name that is used again, a forced deletion | 2.1 s more. `restart.toml` allows 3 s for all of a restart, and is expected to miss that now. Its limit has not been changed. |
| A controller on etcd that starts when none leads, or whose etcd was wiped | It leads `--lease-seconds` later. |
| The store is out | Cached reads go on. If the leader changes or is lost meanwhile, all reads stop within 2 s, until the store returns. |
| No controller leads | Each tenant in use reads its root and lists its floor markers every 1.3 s, which is 3,000 of each a second if 4,000 tenants are busy. The first request to an idle tenant waits for one. |
| Always | Each server asks the leader for its list 2.5 times a second. A list that has not changed is not sent again. |

## What it assumes

Clocks run at the same rate within 5%. A machine that is suspended with its clock can outlive its lease, and so can a leader.
A lone controller is stopped before another replaces it. A restored etcd has a lower revision than the one that was lost, or
holds the key of a leader, whose lease then has to run out. Nobody deletes that key or revokes its lease by hand.

No restore both sets an index back and deletes the [floor markers](bugs/set-back-index-gave-a-lease.md) of its later owners. A replaced owner then sees exactly
what it would see if it had never been replaced and no controller led, in which case it has to serve. So no rule on its side can tell the
two apart. `a_whole_bucket_that_is_set_back…` in `tenant/tests/tenant/leases.rs` shows the case, and is expected to fail.

Durability depends on none of this, and the rules on generations remain for servers and for clients.

## Testing the other defences

With the lease, no fault but a stopped clock makes an owner that answers beside its successor. The tests of fencing and of the clients' rules
would then test nothing. So servers have a hidden switch, `--unsafe-ignore-lease`, which turns rule L1 off. Those tests use it, as do one of the
history check's two clusters and three seeds in ten of the simulation. Everywhere else the rule *Leases* is demanded.
