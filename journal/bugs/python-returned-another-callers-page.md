# The Python client returned another caller's page

## Who found it

An independent test of the client libraries, by a model.

## How it showed

One `Tenant` was used by two threads, or by two processes after a fork. Each got some of the other's
pages.

## The cause

They shared one socket without a lock. Forked processes also gave their requests equal ids.

## The fix

A lock lets one thread at a time use a tenant and its writers. A process never uses a socket that
another has opened.

## The test

`threads_take_turns_and_a_forked_process_has_its_own_connection` (`tidewell`, `python`).

## What it cost

A thread waits while another's call is retried.
