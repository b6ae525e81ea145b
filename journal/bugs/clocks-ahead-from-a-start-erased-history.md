# Clocks that were ahead from a start erased history

## How it showed

A server started with its own clock and the store's both 40 days ahead. A day later, history that was four days old expired. If the clocks were
further ahead at a second start, an hour was enough. And a tenant none of whose attachments lasted an hour expired nothing at all.

## The cause

A process cannot tell clocks that stepped before its start from a long time without an owner. So a new owner waited, for between an hour and a day, and then believed them.
Each owner began that wait again, because nothing of what the former one had counted was stored.

## The fix

The root holds the time that the tenant's owners have *measured* on their monotonic clocks, and each stamp holds the measured time by which its position was
durable. A new owner goes on from the stored count, beginning after it has replaced the root, so no interval is counted twice. Measured time therefore never
exceeds the true time. History expires only once it is old by that count and by both wall clocks. The wall clocks stay in the rule because a monotonic clock
can run fast, as it does while NTP slews it. The waits and the doubts about gaps between stamps are gone.

An idle owner must commit to save its count. It does so only while there is history left to expire: within 10 minutes of the attach, and then at intervals that
grow with the attachment, up to a day. The attach's nonce shortens each interval by up to half, which keeps tenants apart.

Two other designs were rejected:

- **Crediting some of the time between two owners.** Take a machine that runs for 8 hours a day, and one that restarts every 8 hours with clocks that are 16 hours further
  ahead each time. Every input is the same, so whatever expires on the first is erased early on the second. The horizon cannot fall again, so history is kept.
- **Deriving an old root's measured time from its stamps.** That would trust the very clocks that the count is there to doubt.

## The tests

`remote/tests/remote/retention/measured.rs`. In `tenant`, `an_idle_tenants_history_expires_although…`, `idle_tenants_save_their_measured_time…` and
`old_history_is_found_by_time_and_expires…`, which starts from a stored root of version 1. The simulation now judges a horizon by when each commit truly landed, and not
by when its log was sent.

Five tests asserted the old rule, and were replaced:

- A step of both clocks by 5 days had to expire history that was truly 26 days old. It must now expire nothing early.
- A machine that runs for 8 hours a day had to expire history after 33 days. It must now do so after exactly 90.
- The expected failure for short attachments had 40 of half an hour, a day apart, and so demanded expiry after 20 measured hours. They now follow each other for 31 days.
- A new owner had to wait a whole period of an hour. It must now expire history within minutes of the true hour.
- An idle tenant had to make no request. It may now commit 14 times on its first day and twice a day afterwards, and must make none once it has no history to expire.

A run that lets days pass by stepping only the wall clocks sees nothing expire, as before. It cannot be told from the fault. With the monotonic clocks running too, 90 days
on real processes, with restarts and moves, expired nothing early, and no `lsn-at` was refused or too new.

## What it cost

- **Format.** Roots are of version 2, which adds a few bytes for each stamp at the end. An earlier server cannot attach a tenant that a new one has attached.
- **History is kept longer** by all time without an owner, and by the time since the last commit at each crash or move. An idle tenant whose attachments all last under 5 minutes
  measured nothing, until [a later fix](short-attachments-expired-nothing.md). After the upgrade, nothing expires by time for one period.
- **Requests.** An idle tenant with history makes up to 14 commits on the first day of an attachment, and then one or two a day. 4,000 that are attached together
  make about 14 a second from the fifth minute to the tenth, and fewer afterwards.

## Attempts to break it

An independent review could not make history expire early. On real processes, 4,000 idle tenants made 13 commits a second from the fifth minute after a restart. Each commit also writes a [floor marker](../numbered-indexes.md#the-problem).
Two earlier versions were given a tenant with a new root, by a move, a forced move and a failover. They refused it and changed nothing, but it stayed unserved until it was moved back or they were upgraded.
A root that they could read was not attempted: they reject any added bytes, and would expire history by the old rule.
That short attachments measured nothing needed [another fix](short-attachments-expired-nothing.md).

The longer root made a test of garbled replies flip in transit the very bit that it had damaged, so that the index was rightly read as whole. That test now damages one bit and then two,
and with one it accepts nothing but `corrupt` or the exact index.
