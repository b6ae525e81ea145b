# Read threads slept in the kernel while the disk hung

## How it showed

Once a hung device's queue was full, 20 of 24 read threads were inside `io_uring_enter`. After 30 s, 3,450 of 4,500 reads of the disk had neither an answer nor a refusal, and nor had
26 of 30 reads of another tenant's pages in memory.

## The cause

The ring issued each read on the submitting thread, and direct I/O waits there for a free place in the device's queue. The thread's timers and sockets stopped with it.
No watchdog could prevent that, since the queue fills within milliseconds.

## The fix

Every read is submitted with `IOSQE_ASYNC`, so a worker of the kernel does the waiting. The read thread also opens files with `O_NONBLOCK`.

## The test

`a_worker_of_the_kernel_carries_out_the_reads_of_a_ring`. A full device queue needs root, so the suite checks only that. With ext4 on a loop device that hung, all 4,530 reads were then answered
or refused, and no read thread was in the kernel.

## What the fix cost

Speed. Each read of the disk wakes a worker thread, and each open takes one more system call. That was not measured by itself. [All the fixes together](../measurements-before-tails.md#what-the-fixes-cost) lose the peak on the slower machine.
