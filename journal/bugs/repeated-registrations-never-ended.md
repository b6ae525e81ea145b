# Repeated registrations never ended

After 100 servers with 400,000 tenants had restarted together, 42 registrations were answered in 90 s.

A server gives a registration up after 3 s. It numbered the next one higher, so the leader began another session, gave each
of its tenants another generation, and waited for those to be saved. Once a save took 3 s, every attempt caused the next.
In a test that loses three answers, a restart took four generations. Taking eight registrations at a time did not help, since
a server that gave up freed its place and left its records to be saved. Those that were turned away also counted as silent.

| Option | Verdict |
|---|---|
| Wait longer for the answer | Not built. A frozen leader must be left before its successor gives the server up. |
| Answer before the save, and send the attaches later | Not built. A starting server must know which tenants are its own, to keep their room. |
| Repeat the registration under the same number, and give the repeat the first answer | Chosen. The limit of eight is gone. |

The lease rules are the same. A server without a session opens nothing, and its heartbeats later report whatever has ended.
So to the leader a repeat is no different from one answer that was slow to arrive. No generation is told before it is saved.

The tests are `a_restart_takes_one_generation…` (`promises`) and `a_wave_of_registrations…` (the controller's).

## What remains

We restarted 40 servers with 120,000 tenants, once each way, on an AMD EPYC (Zen 5) that had five times as many runnable threads as cores.
Before, a release build had admitted 15 when the run was stopped after 31 s. Now a debug build admitted all 40 in 26 s.

But its audit had not ended two minutes after the restart. The leader took 980 MB, attaches timed out, and servers that were running
were failed over as silent. The next thing to try is to pace the attaches of idle tenants after a restart, as after a failover.
