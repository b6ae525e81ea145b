# A busy server is failed over when the store throttles all servers alike

This is open.

## How it shows

Every server may make three to eight requests a second. One has 12 or 24 writing tenants, and the others are idle. The busy one becomes `storeless`, and its tenants move, although their next server is no better off. Nothing is lost.
A developer found it by running a case of the independent promise check, in five runs of five. It is older than [the larger trial of the store](bug-a-narrow-path-to-the-store-passed-its-trial.md).

## The cause

We infer this, and have not traced it. The busy server's own requests use up its allowance, so its trials fail. An idle server's trials fit in the same allowance, so it counts as a witness that the store works.

## What a fix would take

A server would have to tell a store that slows it down from one that it has lost. Both answer 503, and a server that gets only 503 must still be failed over. That was not built.

## The test

`known-issues/disk/throttled_server_fails_over.py` is expected to fail.
