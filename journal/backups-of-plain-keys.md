# A backup of a cluster with plain keys

## The problem

[Eras](eras.md) keep clusters apart by an id at the end of each key. A cluster that 0.2.0 made has none.
A test upgraded two such clusters, copied a backup of one over the other's bucket, and read the other's page.

## The options

None was timed, since they differ in safety and in what they ask of the operator.

| Option | Verdict |
|---|---|
| Begin an era at the upgrade | This was the obvious fix, and it is not enough. The new heads would be safe, but the layers that they name keep their plain keys. The copy overwrites those, so the tenant is `corrupt` instead of wrong, and as lost. |
| Copy every object to a key with an id | It is complete, but passes the whole bucket through one machine while the cluster is down. It would have to be compulsory to be a fix. |
| Write new objects with an id, and read both spellings | A server of 0.2.0 that was left running would no longer be fenced, since its next index has another key. |
| Give every key of a new backup an id | Chosen. It needs no step and no downtime, and protects clusters that still run 0.2.0. |

A manifest already lists the eras of its keys, and restores and adoptions already go by that list. So a run only
adds an era for the plain keys. An adoption of such a backup yields a cluster without any plain key, which makes
the complete conversion available with the commands that exist.

The first design of eras had rejected this option, because a backup can then no longer repair its own bucket by
a plain copy. That now affects only clusters with plain keys, whose operators must leave the ending off.

## What remains

A backup that an earlier version began keeps its plain keys, and later runs continue it in that way. Its old
objects would stay dangerous whatever new ones were called.

## What the tools pay

These figures cover this round of fixes to the tools, above all [the search for a lost era](bugs/a-lost-era-set-tenants-back.md).
Each command ran three times in turns on a busy machine, against the emulator without added latency. "Before" is a
release build and "after" a development build, which is slower. The purges ran once.

| Command | Size | Before, s | After, s |
|---|---|---|---|
| `init` on a labelled bucket | 3 names | 0.03, 0.02, 0.02 | 0.04, 0.03, 0.03 |
| | 1,000 names | 0.06, 0.05, 0.05 | 0.29, 0.26, 0.31 |
| `scrub` | 3 names | 0.03, 0.03, 0.03 | 0.06, 0.04, 0.04 |
| | 1,000 names | 1.35, 1.03, 0.93 | 1.85, 1.68, 1.06 |
| `init --adopt --dir` | 3 names | 0.08, 0.08, 0.06 | 0.10, 0.07, 0.08 |
| | 1,000 names | 1.16, 1.68, 1.78 | 1.48, 1.73, 2.02 |
| `tenant delete --purge` | 1 reset | 0.11 | 0.09 |
| | 100 resets | 0.13 | 0.16 |
