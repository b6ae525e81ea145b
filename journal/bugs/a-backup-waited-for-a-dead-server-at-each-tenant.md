# A backup waited for a dead server at each of its tenants

## How it showed

An independent test of backups, by a model, found it. With `--url` and a dead server, a run over 640
tenants with nothing to copy took 50 s.

## The cause

Each tenant's question had its own deadline of 5 s.

## The fix

A server that leaves 32 questions in a row unanswered is not asked again in that run. Each tenant that
is not compared still gets its warning. Giving up at the first silence would have let one unavailable
tenant end the checks of all its neighbours.

## The test

In the program's `src/backup/witness.rs`: `a_dead_server_is_not_waited_for_at_each_of_its_tenants`.

## What it cost

The tenants of a server that comes back during the run are not compared with their owner.
