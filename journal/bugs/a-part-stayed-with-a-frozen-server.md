# An entry in parts stayed with a frozen server

## Who found it

An independent test of the client libraries, by a model.

## How it showed

After one stall of 3 s on the writer's network, the owner froze during a part of 16 MB.
`append_in_parts` still waited 60 s after the new owner had first answered.

## The cause

A connection that replaces a silent one gives its ping the time that its appends may need, which was
520 s. A call had its route watched only behind an overdue ping. The writer's ordinary appends had a
watch of their own, but parts and the WAL that is resent early had none.

## The fix

`Tenant::call_owner`, through which every request passes, watches the route during any long append.
The writer's own watch is gone.

## The test

`a_long_part_follows_its_tenant_although_no_ping_is_overdue` (`tidewell-client`, `scripted`).

## What it cost

A part that takes over a second causes one lookup a second.
