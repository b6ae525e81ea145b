# A newline in a pod's token file hung a server's start

## Who found it

An independent test of object stores, by a model.

## How it showed

With a file that `echo` had written, the server waited for ever, as if the issuer were down.

## The cause

`object_store` puts the file into a header as it is, and that error passed for a transient one.

## The fix

The check of the `AWS_*` variables refuses such a file, and names the variable and the cause. The
library reads the file itself at each renewal, so it cannot be given a trimmed token.

## The test

`a_newline_in_a_pods_token_ends_the_start_and_is_named`.

## What it cost

Nothing.
