# A server that had been suspended answered beside its successor

An independent check of recorded runs, by a model, found this. The manual had excused it.

## How it showed

An owner's monotonic clock stopped, as it does when a machine sleeps. Its successor wrote on and
raised the horizon. The old owner woke, gave a page from below that horizon, and acknowledged
another entry at a durable LSN.

## The cause

Leases ran on the monotonic clock alone. A leader's lease in etcd had the same flaw.

## The fix

Each check of a lease compares the boot clock and the wall clock with the monotonic clock. If either
has gained over 10 ms, every lease that was asked for until then is void, even one whose answer was
still in a socket. A server then needs a new renewal or a head check, and a leader resigns.

The tests are `nothing_that_was_asked_for_before_a_suspension_gives_a_lease_after_it`,
`a_stepped_wall_clock_costs_at_most_one_check_and_hides_no_later_suspension` and
`a_clock_that_jumps_ends_the_term_and_delays_no_next_one`.

## The cost

Each request reads three more clocks, without a lock. In a loop on a busy machine, those three reads
took 115 ns. A wall clock that is stepped forward costs a
server one heartbeat, and costs a leader an election that needs no wait. A step back costs nothing.
