# Bounding clients that flood, stall or vanish

Requests that wait share one budget, 128 MB on a server of the default size. At first each
connection could take half of it. Tests against a real server showed four holes.

| What the client did | What happened | Now |
|---|---|---|
| Flooded on two connections or more | They took the whole budget, and other clients' cold reads were refused | A connection may hold only as much as is still free |
| Let its answers pile up | A finished answer was no longer charged, so a second connection was given the same 65 MB | The charge lasts until the answer is in the outbox |
| Closed, or stopped reading, with a long `wait_ms` | Its share stayed taken | The connection ends after 10 s without progress |
| Opened more connections than the server has descriptors | The server stopped answering | Connections beyond three eighths of the limit wait to be accepted |

The first rule needs no count of connections. One flood gets half, as before; the next gets half of
the rest; and a connection that holds nothing always gets one request in. Nothing else was tried.

## Many connections

That rule is for one connection, and a flood can open thousands. Reading the code with that in mind
showed five more holes. Tokens say whose a connection is, so the same rule now holds for a tenant.

| What the client does | What it could take | Now |
|---|---|---|
| Floods on many connections | Half of what was left on each, and then one request more on each | All of a tenant's connections spend one share |
| Sends half of a frame or of an HTTP body | 64 or 96 MiB on each connection, for ever | A budget of their own, and 10 s without progress ends it |
| Asks for 256 pages and never reads | 2 MB on each connection, in an outbox that was not charged | Unsent answers are charged, and a large read is refused when the share is spent |
| Opens connections and does nothing | Every place, so that nobody else was accepted; HTTP had no limit | A newcomer takes the place of the oldest without a token, and a tenant gets half |
| Asks for its own route a million times in one request | An answer of 100 MB or more, made under the controller's lock | A tenant's request is small, and each name is answered once |

A frame that does not fit is refused and skipped. Making it wait would have held up the other tenants
on its connection, and closing the connection would have failed their requests.

An idle HTTP connection is closed only when its place is needed, and after those without a token.
Otherwise a flood would close the connection on which the controller probes, and cause a failover.

Still open:

- Processor time is not shared out. A client that takes its answers may send reads or TLS handshakes as
  fast as it likes, and others on the same thread wait longer.
- Without keys there is no telling whose a connection is, so only the totals are bounded.
- A stranger keeps its place for 0.5 s, so a port takes at most 4,096 of them a second. Beyond that, or
  with a few dozen tenants flooding at once, others do wait or are refused.
- A connection has up to about 400 KB of buffers that no budget counts, beside the kernel's, and an HTTP
  body is charged for its text and not for what is parsed from it.
