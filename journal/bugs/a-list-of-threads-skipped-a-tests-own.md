# A list of threads skipped a test's own

## Who found it

Repeated runs of the tests on a busy machine.

## How it showed

`the_kernel_reports_the_wait_of_this_thread` failed in one run of 43.

## The cause

By the kernel's design, a listing of `/proc/self/task` may skip threads if another exits meanwhile,
as those of other tests do. The server only loses one sample by that.

## The fix

The test lists the threads again until it finds its own, up to a bound.

## The test

The same.

## What it cost

Nothing.
