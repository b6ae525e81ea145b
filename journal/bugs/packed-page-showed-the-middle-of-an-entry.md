# A packed page showed a state from the middle of an entry

## How it showed

One entry wrote an image with some text, and then patched that text away. No plain read at any position returned the
text, but the packed answer had it as its base. The unpacked page was right. The protocol promises that a base is a
version which the client could also read.

## The cause

A packed page is a copy of a base and the records above it. The server compared the first record's position with the
horizon, but not with the base's position. Two changes in one entry showed the state between them in the same way.

## The fix

No two records of a packed page share a position, so the page is a readable version after its base and after each change.

- The page cache takes no such chain as it is. It packs the finished page anew, as it does for a chain that is too long.
- If the memtables have such records above a cached page, the read builds the page and sends that.

## The test

`a_packed_page_shows_no_state_from_the_middle_of_an_entry`, in `tenant/tests/tenant/packed.rs`, applies an answer step by
step. The entry lies in a memtable, in a cached page and in a file in turn.

## What it cost

A page that one entry changes twice is built by the server until that entry has reached the page cache, and is packed
once more when it does. That was not measured. No format changes.

## Attempts to break it

An independent review applied packed answers step by step after random entries of 1 to 130 changes to one page, with flushes, evictions, compactions and late reads between them.
None showed a state that a plain read could not return. The test is in `tenant/tests/tenant/read_churn.rs`.
