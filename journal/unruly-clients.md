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

Still open: a frame that is half received, up to 64 MiB on each connection, is not charged, and HTTP
connections and their bodies are not counted.
