# Two commands believed a garbled download

## Who found it

Independent tests of scrubs and of moves, by a model.

## How it showed

`inspect KEY` called a sound object damaged. `endpoint add` called the same store a replica, after a
PUT's reply was lost.

## The cause

Each made one download, and did not weigh a bad reply as all other readers do.

## The fix

Both read through `Store::get_decoded`, which repeats the download and asks the store for its
checksum. No other caller of `Store::get` looks at the body.

## The test

`an_object_that_is_garbled_on_its_way_is_not_called_damaged` and
`a_garbled_reply_does_not_make_the_same_store_a_replica`.

## What it cost

`inspect KEY` makes one more request, and decodes the object twice.
