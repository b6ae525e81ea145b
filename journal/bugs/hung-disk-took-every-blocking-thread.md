# Calls to a hung disk took every blocking thread

## How it showed

After 30 tenants had each read a large table from a hung disk, an append of 800 KB over HTTP was never answered, and log took 11 s to become durable in a bucket whose name had to be looked up.

## The cause

Calls to the disk ran on the background runtime's 24 blocking threads, which also parse large bodies, look up names and renew keys.

## The fix

They have a pool of their own, of up to 48 threads. A read thread's pool never had another use, and stays.

## The test

`threads_that_wait_for_a_hung_disk_hold_up_no_read_append_or_stop`, on a real process whose files are pipes.

## What the fix cost

Up to 48 more threads.
