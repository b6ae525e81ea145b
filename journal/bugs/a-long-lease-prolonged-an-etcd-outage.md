# A long lease prolonged an outage of etcd

An independent test of [the new election](../one-leader.md), by a model, found this regression.

With `--lease-seconds 30`, a pause of etcd for 4 s left no leader for 30 s. The leader's own lease was
bounded at 3 s, but every controller still waited for its whole setting, in case the leader was of an
earlier version.

A controller now remembers whether the last leader kept a note of its term, and if so waits 3 s. That
costs nothing.

The test is `a_long_setting_prolongs_an_outage_only_if_the_leader_may_be_of_an_earlier_version`.
