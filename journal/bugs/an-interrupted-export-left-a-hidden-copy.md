# An interrupted export left a hidden copy

A model that tried the product as a new user found this.

## How it showed

An export that got `SIGTERM` left its part of the database in a hidden directory. An interrupted first start left 39 MB
under `TMPDIR`.

## The cause

Signals were handled only once PostgreSQL was about to run.

## The fix

They are handled from the command's start. A stop drops the work under way, which removes its directories. Only `initdb`
and the postmaster are waited for.

The test is `an_export_and_a_first_start_that_are_stopped_leave_nothing`.

## The cost

None. `SIGKILL` still leaves the directory.
