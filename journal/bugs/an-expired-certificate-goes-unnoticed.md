# A server or a leader whose certificate has expired is not replaced

## Who found it

An independent test of clients over TLS, by a model.

## How it showed

A minute after one server's certificate had expired, new clients could not reach it, but it was
`well` and kept getting tenants. A leader whose certificate had expired went on leading, and the
sound controller redirected clients to it.

## The cause

Only a full handshake checks a certificate's dates. Probes and heartbeats keep their connections,
and the visits of clients that connected earlier refute the reports of new ones.

## The fix

Such a leader [now resigns](a-useless-leader-kept-its-office.md). For a server the bug is open.
Renewing the certificate ends the fault. A process
could check its own dates, and a server could report their end in its heartbeat.
Certificates that were made together expire together, so that must not stop a cluster whose
open connections still work.

## The test

`server_with_an_expired_certificate_is_well.py` in `testing/known-issues/tls/` is expected to fail.

## What it cost

Nothing yet.
