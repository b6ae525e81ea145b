# Deletion is the owner's last write, and no request is saved

## The problem

The controller saved what was wanted and [converged on it](controller-converges.md). That included the wish to create or
to delete a tenant. A backup of the records therefore held orders, and a restore carried them out again, on an index
that their author had never seen. A script on real processes showed both results:

- The deletion of a tenant that was still being created was saved as "any incarnation below generation 2". The records
  were lost, the name was created again in generation 1, and the restored backup deleted that tenant.
- A saved creation brought a deleted name back with its old retention. The user's next creation asked for 30 days,
  succeeded, and kept the old setting, so history was collected that the user believed to be kept.

There was a second gap. Any server could write a tombstone over any lower generation of the incarnation. So a deletion
whose caller had long given up could land after a new leader had confirmed the tenant and a writer had saved log.

## The options

| Option | Why it lost |
|---|---|
| Random incarnation numbers | An incarnation that the index has had is unique already. A saved deletion would still hit its own tenant at any later time. |
| A delay between the request and the tombstone | It narrows both gaps, closes neither, and rests on a clock. |
| Telling operators never to restore an old backup | That is what the documents did. A controller cannot check it. |
| Saving no request, and binding the tombstone to one attachment | Chosen. |

[Rules D1 to D6](../docs/index-protocol.md#deletion-and-creation) are the result. The type that reaches the storage,
`SavedLife`, has no variant for either request, and those that earlier versions saved are read as `Unknown`.

The price is that a restart of the controller drops a creation or a deletion that has not been answered. Its caller
repeats it, as the protocol always asked. A deletion also needs a working owner, so it waits for a failover if the owner
has died.

## What the first design missed

- **A route was confirmed too early.** A tenant that a leader had only found in the bucket had a confirmed route before
  its attach, while an earlier owner's tombstone could still land. D4 now covers that case.
- **The owner's own report cancelled the deletion.** An owner that ends its attachment reports a loss, and the leader
  answers a loss with a new attach. With a slow store that attach would win every time. The leader that gave the order
  now ignores the report, and any later leader acts on it.
- **A late order to create** needs no backup to revive a name, since it could replace any tombstone of a lower
  generation. D6 costs a creation one more round trip, and only when the records do not know the name's tombstone.

## What else the records hold

| Saved | After a restore | Harm |
|---|---|---|
| An owner and a generation, as in a move | The tenant is attached again, by name of its incarnation. | A move that nobody wants any more. The index fences the owner, and its writer sends undurable log again. |
| Former owners | They are told to let go of an old generation, and report it. | None: the leader attaches the tenant again if it wants it there. |
| Pins and drains | They apply again. | Tenants may move. No data depends on placement. |
| Purges that are due | A server reads the index, and removes what that shows to be dead. | None. |
| Settings | Only the index has them. | None. |

## How it is checked

[A model](index-model.md#deletion-and-creation) runs the rules in every order. The simulation restored backups at random
before, and never saw either bug, for two reasons. Its operator repeated a deletion until it was confirmed, so every
tombstone was wanted. And it never asked who had wanted a new tenant. The operator now gives up for a while, and the
checks go by the line that a leader logs when it takes a request, since a client cannot know which of its requests are
still on their way.

Both bugs are patches in `crates/sim/planted`. With `saved-deletion.patch`, 4 of the first 702 seeds failed, the first
at seed 90, each because a tenant was deleted by an order that had been dropped. That needs two restores around one
deletion, which one fault now does on purpose. A first form of that fault, which let the held order reach the owner and
overlapped with other faults, found the bug in only 1 of 2,101 seeds. With `saved-creation.patch`, 4 of the first 43
seeds failed, each because the restored request hid a living tenant behind `no_such_tenant`.

## What is left

A creation that was never answered can still land while the name has no newer index, even after a deletion has been
refused with `no_such_tenant`. It makes an empty tenant that the next leader finds. Closing that would need a tombstone
for every name that somebody merely tried to delete.
