# A child process kept a test's listener open

## Who found it

A run of CI.

## How it showed

`a_reserved_port_refuses_connections_unless_its_process_listens` connected to a port whose listener
it had closed.

## The cause

A test in another thread of the same process starts `grep`. Between its `fork` and its `exec`, the
child has a copy of every descriptor, and so the listener went on accepting. The test failed in 113
of 1,500 runs beside that other test, and in none of 1,500 alone.

## The fix

The tests of ports are now a program of their own, which starts no child. Their assertions are
unchanged.

## The test

`tools/local-cluster/tests/port.rs`.

## What it cost

Nothing. The product was not at fault.
