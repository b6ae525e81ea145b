# `demo` and `up` never started on a machine with a proxy

## How it showed

With `http_proxy` set, and no `no_proxy` for loopback, `tidewell demo` printed nothing until it gave up on its servers. They could not reach the emulator.

## The cause

The store's HTTP client obeyed the machine's proxy variables, and so sent the requests for `127.0.0.1` to another machine. The project's other clients ignore them.

## The fix

The client ignores those variables if the store is on loopback, with plain HTTP and fixed keys. Other keys come from a service that may need the proxy. `AWS_PROXY_URL` is still obeyed.

## The test

`demo::the_demo_passes_on_a_machine_that_has_a_proxy`, in `crates/tidewell/tests/cli`.

## What it cost

Whoever sent a loopback store's traffic through `http_proxy` on purpose must now say `AWS_PROXY_URL`.

## Attempts to break it

An independent review ran `up --secure`, `scrub` and SQLite with every proxy variable set, and they worked. The Python client did not: it sent its requests to the controller, with its token, through the proxy.
It now ignores those variables too (`it_reaches_the_controller_without…`, in `crates/tidewell/tests/python.rs`), so it needs a direct way to the controller, as it does to the servers.
