# Tenants with unfinished appends shut out another's append

## How it showed

It was [a known limit](trickled-frames-kept-the-budget.md#what-was-given-up), which an independent test of one server's limits showed on the real programs.
Beside 50 tenants that each sent 4 MiB at 10 KiB a second, another tenant's append of 4 MiB was refused 292 times in 60 s.

## The cause

The budget for large requests was shared by size alone. Among callers of one size, whoever came first kept the room, and could take it again as soon as it had lost it.
The earlier verdict, that no rule can tell such callers from honest slow writers, was right but beside the point: both can be asked to take turns.

## The fix

The budget counts each caller's *occupancy*: the time for which it has held room, which decays with a time constant of 30 s (`auth/src/serving/occupancy.rs`).
A caller of up to 5 MiB that finds no room displaces those whose occupancy is over twice its own plus 1 s, highest first. It is admitted at once, from the sixteenth that is kept for that.
The older half of such callers' leases is spared, so on a slow link some appends always arrive. The rule also holds while the budget is cut.

| Option | Verdict |
|---|---|
| Charge a frame as its bytes come | A holder sends all but the end. Frames that have half arrived can also block each other. |
| Displace a request that is old, or below some pace | A holder begins anew, or keeps just that pace. |
| A line for ordinary appends | Every writer would wait behind one that was refused and has gone away. |
| Count the time for each caller, across its requests | Chosen. Neither a new request, a new connection nor a pace resets it. |

Only the last was built. Beside 60 tenants that began a frame anew every 3 s, and at once when refused or cut off, a real server took 8 of 100 appends before, and 100 after.
Beside the 50 slow tenants, the append is taken at its first attempt.

## The test

`ordinary_appends_get_in_beside_many_unfinished_ones_however_those_are_sent`, in `auth/tests/arrival.rs`, got 0 of 60 appends in without the rule.
`more_slow_ordinary_appends_than_fit_all_get_through` guards the slow writers.

`fifty_unfinished_appends_leave_room_for_another` now lets 2 s pass before the newcomer asks. With no time between them, it asked for the opposite of `ordinary_appends_do_not_displace_each_other`.

## What it cost

While the budget is full, an ordinary append that is slow or held can lose its connection to a caller of its own size, unless it is in the older half. A newcomer can still be refused for about a second after the budget has filled.
By calculation, some 700 to 1,400 tenants that take turns at filling a budget of 192 MiB would each stay within the 1 s, and so would not give way. An administrator's appends are never displaced.

A frame or body with a lease costs up to two more look-ups in a table and two readings of the clock. Reads and small frames take no lease. These are medians in ms from three alternating runs of
development builds, on 32 cores with a load of about 100. The noise is far larger than any difference.

| Request | Before | After |
|---|---|---|
| Read of one page | 0.28, 0.03, 0.17 | 0.03, 0.03, 0.03 |
| Append of 8 KiB | 0.04, 0.06, 0.07 | 0.03, 0.03, 0.07 |
| Append of 1 MiB | 4.2, 3.0, 7.7 | 3.1, 2.1, 5.6 |
| Append of 4 MiB | 24, 11, 24 | 16, 18, 17 |
