# `tenant branch` failed on a parent whose horizon moved

An independent test of the operator's tools, by a model, found this.

## How it showed

The parent kept only its last 20 positions, and was being written. Every `tenant branch` failed with `below_horizon`, while the same request over HTTP succeeded.

## The cause

The controller moves the branch point on if the request has no position. But the library flushed the parent and sent that LSN, so as not to accept an older branch.

## The fix

The library sends the LSN as `parent_lsn`, which may move on, and itself refuses a branch that is older.

## The test

`the_library_branches_at_the_end_although_the_horizon_passes`.

## The cost

None. The call makes the same requests.
