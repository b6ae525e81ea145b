# The lists failed while a controller of an earlier version led

## Who found it

An independent test of existing programs, by a model.

## How it showed

During an upgrade, the new `tenant list`, `tenant list --deleted` and `tenant branches` were `invalid`.

## The cause

They ask for a list that says what it may lack. An earlier leader answers with a plain array.

## The fix

To take a plain array as the whole list, in the library's `lists.rs`, was tried, and all three commands then
worked under both versions. It was not kept, because since 0.3.0 all programs of a cluster have one version.
