# `init` as root locked the controller out

## Who found it

An independent test of the operator's tools, by a model.

## How it showed

Root ran `init --adopt --dir` or `init --upgrade --dir` on an empty directory of the service's user. The
controller then exited with "Permission denied".

## The cause

`init` opens the records to lock them, which creates `placement.redb`, or replaces a damaged one. The
file is needed, since old controllers lock only that.

## The fix

Whoever opens the records gives a file of root's to the owner of the directory.

## The test

`cli/upgrade::init_leaves_the_records_to_the_owner_of_their_directory`. It can fail only if root runs it.

## What it cost

Nothing.
