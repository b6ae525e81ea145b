# A fatal error was not logged as JSON

## Who found it

An independent check of every promise, by a model.

## How it showed

A server with `--log-format json` was given another cluster's id. The line that said why it exited
was plain text.

## The cause

The program printed its final error directly, whatever the format of its log.

## The fix

`logging::report_exit` writes it in the log's format. It bypasses the filter and the queue, either of
which could drop it.

## The test

`the_reason_for_an_exit_is_in_the_logs_format_whatever_its_filter`.

## What it cost

Nothing.
