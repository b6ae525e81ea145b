# An administrator's large answers passed the memory budget

## How it showed

It was [a known gap](../charging-at-the-front.md), which an independent test of one server's limits showed on the real programs. In an outage of the store, 800 connections
asked for a list of 4,000 layers and were slow to take it. The server grew from about 1,550 MB to 2,243, of a budget of 2,000.

## The cause

HTTP answers of over 64 KiB were charged until they were sent, except an administrator's. On a server without keys, every caller is one.

## The fix

They are charged too, on servers and controllers (`auth/src/serving/auth_middleware.rs`). All of them have one share, as one tenant's do. An administrator's requests are each a caller of their own and are never displaced,
and answers on those terms could have filled the budget and kept out appends. Only answers under `/v1/internal/` stay exempt, since a failover must not wait for room.

Sending every list in pieces was not chosen. It would cover only lists of layers, and each slow reader would keep an old index alive.

The same case now peaks at 1,712 MB, from 1,529. It sends 94 of the lists and refuses the rest.

An independent test of this fix found that held appends on a server without keys then kept an operator's lists out. Up to 5 MiB of those answers
may now use the sixteenth that appends leave free, which `an_administrators_held_appends_leave_room_for_its_modest_answer` shows.

## The test

`an_administrators_untaken_answers_get_half_of_the_budget_and_stop_no_internal_call`, in `auth/tests/answers.rs`.

## What it cost

An administrator's answer of over 64 KiB can be refused as `overloaded`, or be in doubt if its request was not a read, while untaken ones fill half of the budget: 96 MiB on a default server.
While the budget is full, such a connection can also be closed for another caller. Each such answer takes the budget's lock three times. Smaller answers cost one more comparison of the path.

The other memory that no budget counts is unchanged: a huge table of an earlier version, the audit's tables, and a move's list of layers.
