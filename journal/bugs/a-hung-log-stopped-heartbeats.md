# A log that hung stopped a server's heartbeats

## How it showed

A server's standard error was a file on the same file system as its cache, which was frozen. The controller was then paused for 12 s. Afterwards the server stayed `silent`.

## The cause

Each thread wrote its own lines. The watchdog's warning about the stall never returned, so the watchdog watched no more, and every other thread that logged a line stopped too.
The heartbeat logs a line when the controller does not answer. A pipe that nobody reads had the same effect on every role.

## The fix

One thread writes the log (`tidewell/src/logging/queue.rs`). Whoever logs a line waits for it to be written, but for 50 ms at the most, so a crash loses none while the log keeps up. After that nobody waits until the log has caught up.

## The test

`a_role_whose_log_hangs_serves_on`, whose log is a socket that is full.

## What the fix cost

One more thread in each process, and a switch of threads for each line. While the log hangs, up to 2 MiB of lines wait, and further ones are lost without a trace. An exit waits up to 1 s for them.

## Attempts to break it

An independent review found that a panic aborted a role without the lines that a slow log had yet to take, which are those that would explain it. A panic now waits up to 3 s for them
(`a_panic_loses_no_line_of_a_log_that_is_behind`). A kill, a second signal or a failed allocation still loses them. A second review read that wait, and found that it releases no lock and stays within the 5 s after which a role aborts.
