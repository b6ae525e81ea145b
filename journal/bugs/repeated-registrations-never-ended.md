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

## The leader then fell behind

We restarted 40 servers with 120,000 tenants, once each way, on an AMD EPYC (Zen 5) that had five times as many runnable threads as cores.
Before, a release build had admitted 15 when the run was stopped after 31 s. Now a debug build admitted all 40 in 26 s.

But its audit had not ended two minutes after the restart. The leader took 980 MB, attaches timed out, and servers that were running
were failed over as silent.

With 24 servers and 70,000 tenants on six shared cores, a restart took 32 s, and servers lost the leader 128 times. We found these
causes by reading, and did not measure the changes one by one.

| Cause | Change |
|---|---|
| Each step of a name searched every revocation, and each revocation parsed all the others. | Revocations are indexed by name, and only unknown ones are parsed. |
| An attach that took over 0.7 s left its batch. Each name had a task, which queued ahead of the heartbeats. | A batch is one task, and is sent again until few of its attaches are left. |
| Every server attached 512 tenants at once. | The whole cluster attaches about 2,000 at once, besides those that requests wait for. |
| A starved leader reviewed names without a pause, in the task that also accepted connections. | It rests eight times as long as a review took, and accepting has its own task. |
| Each server could send 200 heartbeats a second. | It waits for two round trips. |
| The leader took its own lag for the servers' silence. | It measures that lag. After one of 0.4 s, only refused connections count as a crash for 4.5 s. |
| The first servers to restart were witnesses against the last. | Those get 30 s. |

A version without the single task and the rests made no false failover, but did not settle in 200 s, with 14 runnable threads a core.

With all of them, `hundred-servers.toml` passed in a single run on 32 cores of Zen 3. Its 100 servers and 400,000 tenants were restarted with empty disks and
audited in 78 s. The leader lagged 35 times, and failed no sound server over.

## What remains

A leader that lags all the time [takes at least 33 s](a-lagging-leader-failed-nobody-over.md) to fail a frozen server over. Under starvation like the above, the final version has not been seen to settle.
