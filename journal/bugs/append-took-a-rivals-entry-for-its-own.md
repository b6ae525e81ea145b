# `tidewell append` confirmed entries that it had not written, and failed for some that it had

## How it showed

Of 80 runs of `tidewell append counter --page 1 --add 1`, four at a time, all succeeded, and the counter was 51. The command also
failed after its entries were durable, which invites a repeat that applies them twice. That happened if the server's HTTP port did
not answer, or if another writer built on the entries before the command had heard that they were saved.

## The cause

Two commands chose the same position and the same bytes, so their digests were equal, and each took the other's entry for its own.
After the flush, the command asked for the tenant's state, and failed with that call. It took any `conflict` to mean that nothing was saved.

## The fix

An entry whose position the command chooses begins with two additions of a random number that cancel out. No page differs, but the
digest is the command's own. Counting a conflict on the first attempt as a failure would not have been enough, since an
acknowledgement can be lost. Entries for a position that the user names are left as they are: equal ones are one entry.

After a conflict, the command asks the server to save its own mark, which succeeds if the rival built on it. If the server can no longer
tell, the command says that the entries may or may not be saved. The state is asked for only with `--json`, and is not needed for success.

## The test

`tidewell/tests/cli/append.rs`.

## What the fix cost

Such an entry has two more records, of 42 bytes in all. A command that loses a race now fails, and must be repeated.

## Attempts to break it

An independent review made 130 random appends to one page, and read every position after a compaction, an eviction and a restart. The two additions
never showed. It found that `unauthorized` and `corrupt` were reported as plain failures although the entry could be saved. The command now says that it may
be (`an_append_that_is_refused_after…`).

A second review found that a `--file` of over 4 MiB, which takes several appends, failed with a plain `conflict` and the advice to try again, although a rival had built on
its first entries and those were saved. The command now says that entries may be saved whenever the log has passed the first of them (`a_file_whose_start_a_rival…`).

A third review found the same plain `conflict` if the log ended in the file's own first entry, as it does once the rival's is lost. The command now compares that entry's digest (`a_file_whose_first_entry_ends…`). A fourth review read that change, and found nothing.
