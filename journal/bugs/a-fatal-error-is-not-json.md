# A fatal error is not logged as JSON

## Who found it

An independent check of every promise, by a model.

## How it showed

A server with `--log-format json` was given another cluster's id. The line that said why it exited
was plain text.

## The cause

The program prints its final error directly, whatever the format of its log.

## The fix

None has been tried yet.

## The test

`fatal_error_is_not_logged_as_json.py`, which is expected to fail.

## What it cost

Nothing.
