# The lists failed while a controller of an earlier version led

## Who found it

An independent test of existing programs, by a model.

## How it showed

During an upgrade, the new `tenant list`, `tenant list --deleted` and `tenant branches` were `invalid`.

## The cause

They ask for a list that says what it may lack. An earlier leader answers with a plain array.

## The fix

There is none yet. To take a plain array as the whole list, in the library's `lists.rs`, was tried.
All three commands then worked under both versions. It has had no wider checks.

## The test

`a_leader_that_ignores_partial_still_gives_its_list` showed it. It was removed in 0.3.0, whose
upgrade steps say to stop every earlier controller first.
