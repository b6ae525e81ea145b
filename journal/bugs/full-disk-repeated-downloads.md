# While the disk refused writes, every crowd downloaded its layer again

## How it showed

On a full disk, one client with 400 reads in flight read 66 MB of an evicted layer. That took 5,086 MB of downloads, at the full speed
of the link.

## The cause

After a download for which the cache has no room, a layer's readers use ranged requests for ten seconds. But that pause began only
when the cache's policy refused an extent. The fetcher ignored whether the write itself succeeded.

## The fix

The pause begins whenever a downloaded extent does not reach the disk, for whatever reason. The same case now takes 317 MB.

## The test

`crowds_do_not_download_a_layer_again_and_again_for_a_disk_that_refuses_it`, in `cache/tests/cache/stampede.rs`.

## What it cost

For ten seconds after one failed write, a crowd on that layer makes a request for each block, as it already did on a disk that was too small.

## Attempts to break it

An independent review found the same waste on a disk that takes each write and then cannot give it back: ten crowds made ten downloads. Damage within
ten seconds of a crowd's download now pauses all downloads of that layer for ten seconds (`crowds_do_not_download…that_spoils_it`). One garbled download has that effect too.
