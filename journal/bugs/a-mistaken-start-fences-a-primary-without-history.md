# A mistaken start fences a busy primary that keeps no history

This bug is open.

## Who found it

An independent test of the last fixes of 0.3.1, by a model, in two runs of two. Version 0.3.0 has it too.

## How it shows

A tenant has `--keep 0s --keep-positions 0`, and `pgbench` runs on its primary. A second `tidewell postgres` with a misspelt `shared_preload_libraries`
fences that primary and then fails, which leaves no server. With the default history the primary goes on. No commit is lost.

## The cause

A start [rehearses on a private mount](a-failing-start-fenced-the-primary.md) of the newest state before it fences. Nothing keeps that state readable,
so the primary's next commits take the horizon past it, and the rehearsal's reads fail. `check_stored` then warns, and lets the start go on unchecked.

For a while it repeated the check instead. A busy primary overtook every try, so a sound takeover never began.

## What a fix needs

The rehearsal needs a state that stays readable while it runs, or a private copy of the few files that it reads, taken quickly enough.
To refuse the start would bring back the takeover that never begins. Nothing has been tried.

## The test

`testing/known-issues/mistaken_start_fences_a_primary_without_history.py`. A fix must also pass
`testing/regressions/takeover_never_begins_without_history.py`.
