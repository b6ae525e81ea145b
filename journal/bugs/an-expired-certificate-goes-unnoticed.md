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

Such a leader [now resigns](a-useless-leader-kept-its-office.md). A server reports that its
certificate is out of date, and is `clientless` until it is renewed.

Certificates that were made together expire together, and that must not stop a cluster whose open
connections still work. So the report counts only while there is a sound server for each such server.

## The test

`a_server_is_out_while_its_certificate_has_expired_unless_most_have`, in the controller's
`placement/tests/failover.rs`.

## What it cost

One field in the health report. The server goes by its own clock, so a clock that is outside the
certificate's dates fails it over too.
