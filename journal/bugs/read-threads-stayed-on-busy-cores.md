# Read threads stayed on cores that others had taken

A measurement of the overloads found it.

## How it showed

In `half-the-cores.toml`, 80% of the reads failed during the fault, while the server used 6 of its 16 cores.

## The cause

Every read thread was tied to one of the busy cores. The balancer could move a connection only among those threads, and did not know that they were waiting for their cores.

## The fix

The balancer counts that wait, and moves connections to spare threads on the log's cores while a core is lost. [Sharing the cores](../sharing-the-cores.md) has the options and the costs.

## The test

`connections_leave_cores_that_others_have_taken_and_return_afterwards` and `a_flood_of_reads_keeps_off_the_spare_threads`, on the balancer's model. Both fail if the wait is ignored.
