# Refused writers that had gone stopped other tenants' drops

## Who found it

An independent test of tokens and limits, by a model.

## How it showed

Twelve tenants each sent a first part of 24 MB with no wait, and disconnected. Eleven were refused.
On the idle server, another tenant's drop of one page was then refused for 110 s.

## The cause

Each refusal leaves a place in the queue for the memory of uploads. Each place kept its grant for 10
s, however long its writer had been silent, and the grants came one after another.

## The fix

A grant is also given up 30 s after its writer's last request, which is how long the manual says
that a place is kept. So any number of writers that have gone hold up the others for 30 s in all. A
first attempt used 10 s, and starved the writer of
`a_large_append_that_is_slow_to_be_sent_again_is_not_passed_for_ever`.

## The test

`refused_writers_that_have_gone_hold_up_another_tenant_for_half_a_minute_in_all` (`tidewell-engine`,
`tenant`).

## What it cost

While that memory is always in demand, a writer that is silent for over 30 s gets its turn only if
it comes during one of its requests. A bystander can still wait for 30 s.
