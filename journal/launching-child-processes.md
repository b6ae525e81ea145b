# Launching child processes

## The problem

`up`, the demo, the benchmark and the process tests all need real processes that can be killed,
paused and started again. Many tests run at once on one machine. No child may outlive its parent, and
a process that restarts must get its port back. None of the choices below was measured against its
alternative; each follows from how Linux behaves.

## Ports

Asking for a free port, closing it and passing the number on leaves a gap in which another test can
take it, and the gap opens again at each restart. Worse, a stale route could then reach another
test's server, which may well have a tenant of the same name. So the launcher keeps a socket bound to
each port with `SO_REUSEADDR`, and never listens on it. The child can still listen there, connections
are refused while it is down, and the kernel gives the port to nobody who asks for a free one. Two
tests check these three facts.

## Ending with the parent

A child that watches a pipe for the parent's end cannot do so while it is paused. The kernel's
parent-death signal works then too. It fires when the *thread* that started the child ends, and a
runtime's threads come and go, so each child has a thread of its own that lives as long as it does.
That thread also sets its own CPU affinity first, which the child inherits before it has any threads.

The usual place to ask for the signal is between `fork` and `exec`. That needs `unsafe` and a real
`fork`, which copies the page tables of a load tool that is in the middle of measuring. The child asks
for it instead, first thing in `main`, and then checks that its parent is still the one that started it.

## A surprise

Linking the S3 library turns on TLS in the HTTP client for the whole binary, and building a client
then fails on a machine without CA certificates, even for plain HTTP on loopback. Running a command
with `SSL_CERT_FILE=/dev/null` showed it. Clients that only speak plain HTTP now load no certificates.
