# Stopping a lone controller before its successor takes over

## The problem

A lone controller that is replaced while it runs [found its successor's claim](bugs/two-lone-controllers-both-lead.md) only at its next listing, up to 5 s later, and never while
its servers missed the bucket. Meanwhile it renewed owners that the successor had revoked. An independent record of clients, by a model, showed 180 late answers of such
an owner, and an acknowledged LSN 20 beside another that was durable.

The model `replacement` was taken to excuse this. It excuses less. It says that a side which reaches the bucket *can* notice, and it assumes that the two sides cannot call each other.
In that record, the successor could have called the first controller all along.

## The options

| Option | Verdict |
|---|---|
| The old controller renews only on a fresh listing. | Alone, it would stop cached reads in every outage of the store. |
| The same, but a listing that has been tried in vain for 1 s counts too, and the successor waits that out. | Chosen. It covers every controller that reaches the bucket, even after a pause. |
| The claim has the controller's URL, and the successor calls it. | Chosen too. It covers a controller that misses the bucket, and spares the wait. |
| A refused connection shows that the predecessor is dead. | A firewall refuses too, and so does another machine's loopback. |
| No wait if the predecessor had the same URL. | Two machines that run `tidewell up` on one bucket have the same URL. |
| No wait if the records hold the predecessor's claim. | A replacement on a fresh copy of the records would not wait. |
| No wait if the claim was made on the same database file, by its inode and time of birth. | Chosen at first, since the file is locked. An independent test then started the successor on a snapshot of the volume, which keeps both. |
| No wait only if both the file and the URL are the same. | Chosen. A snapshot with the same URL still passes for a restart. |

At first the successor gave up calling after its wait. The same test paused the first controller and resumed it later, so the calls now go on for the whole term, at most 5 s apart. Its script is `testing/regressions/resumed_controller_is_never_called.py`.

The wait applies only to revocations. An attachment that opens without one follows a released index, or an owner that has reported its end to this leader.

With a period of 5 s the wait would have been 6.9 s. A leader without records already gives servers 3 s to claim their tenants, so a period of 2 s hides most of it.

## What it costs

- A lone controller lists 43,200 times a day, and not 17,280.
- After a start on other records or at another URL, with the predecessor dead, the first failover or restart of a server waits until 3.7 s after the claim. That includes the first start after an upgrade.
- A term's first revocation waits for one LIST. After the restart of a lone controller it waits for a PUT and a GET too.
- After a pause of over 1.5 s, a lone controller may hold its renewals for one LIST, or for 1 s.

## What remains

A controller that is cut off from both the bucket and its successor, which is the model's case. The library and the command line hide its owners' undurable WAL.

So [the head check for `lone` routes](bugs/the-library-showed-a-replaced-owners-wal.md#a-replaced-lone-controller) stays, although it hides other clients' undurable WAL in every outage.
The model excuses such an owner's answers, but not that the library passes them on. And by reading, the check is needed in one more case: in the seconds before it stops, the first
controller may fail over a tenant whose server has just registered with the successor, which then goes on renewing the replaced owner.
