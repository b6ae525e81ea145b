# Restored records brought old drains back, and lost ones ended drains

## Who found it

The simulation, in one seed. A review of the manual, by a model, found that two pages disagreed about it.

## How it showed

An old drain came back beside a new one, so that no server took tenants. After a loss of the records,
a drained server was given tenants, although it is promised none until it is filled.

## The cause

Only the records knew of a drain, and a leader cannot tell that they are old.

## The fix

Each drain, fill and removal has a time. The leader tells the server the latest with every renewal,
and the server repeats it when it registers. The later of that and the record holds.

If nobody remembers a fill, old and new drains can still cover every server. No operator can order
that state, so the leader ends one drain: an unfinished one if there is any, and otherwise the oldest.

## The test

The controller's `placement/tests/duties.rs`. The simulation's operator no longer fills a server when
all are drained.

## What it cost

One optional field each in the renewal, the registration and the server's record. Earlier versions
ignore them.

## What remains

A server keeps the order in memory, so the records decide if it is down or restarts just when they are
lost or restored. Pins still come from the records alone. An old pin keeps no tenant from being served.
