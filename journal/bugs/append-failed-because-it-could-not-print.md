# `tidewell append` failed for durable entries if it could not print

## How it showed

`tidewell append x --page 1 --add 1 >/dev/full` exited with 1 and "No space left on device", although the entry was durable.
A script that repeats a failed append would have added twice. An independent tester of the clients found it.

## The cause

The command returned the error of printing its report. Only a closed pipe was forgiven.

## The fix

Once the entries are durable, the command succeeds. If it cannot print, it warns on standard error, and ignores a failure of that too.

## The test

`append::an_append_that_is_durable_succeeds_though_its_output_is_on_a_full_disk` (`cli`).

## What the fix cost

A script that reads the report can find it missing or cut short after an exit code of 0.

## The attack on the fix

An independent tester raced 583 commands, with full, closed and read-only outputs and 19 kills. Each confirmed entry was applied once.
