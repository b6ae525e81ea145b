# Store requests were saved only along with reads

## How it showed

It was found by an independent test of administrative requests, by a model. Of about 300 store
requests for listings, one was saved after `tenant usage --save` and an orderly restart.

## The cause

Only reads called for a commit, since each commit makes one more store request.

## The fix

`UsageCounts::is_worth_saving` also holds for more than one request. The server and the command both
ask it. See [the design](../planned-changes.md).

## The test

`store_requests_are_saved_without_any_read_but_a_save_does_not_call_for_another` (engine).

## What it cost

A stop or a save makes one PUT for each tenant that has made only store requests.
