# Tickets stop late requests where no version can

## The problem

[A request names a version](one-meaning-for-a-request.md), so that it cannot undo a later change. But
a [denial](bugs/a-creation-lands-after-a-denial.md) makes no new version, and
[a server's duty](bugs/a-late-drain-undid-a-fill.md) has none. Migrations already had a ticket for the
same reason.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| A denial writes an index | Any token could fill the bucket with objects that are never deleted. |
| A version in the server's record | Records can go back, and a version with them. |
| A deadline in the request | It rests on the clocks of clients, and a denial would have to wait it out. |
| A ticket for each name that was asked for | The leader's memory would have no bound. |
| **4,096 counters, shared by hash, that start at a random number in each term** | Chosen. They take 32 KiB, and replace the migrations' own table. |

A stale ticket is redirected and never refused. So a collision costs a round trip, and a sender that
is still waiting always gets through.

A denial voids the ticket under the same lock under which a creation begins. It also checks there
that no creation has begun since its read of the head.

## Wrong guesses

An earlier page rejected tickets for creations, because clients that poll for the name would void
every one. But denials of one name share a read, and those come once a second after a short burst,
whereas a ticket has to last for one round trip.

The first version checked the ticket only after reading the tombstone or flushing the parent, and
[pollers did void every one](bugs/pollers-voided-every-ticket.md) if that took over a second.
