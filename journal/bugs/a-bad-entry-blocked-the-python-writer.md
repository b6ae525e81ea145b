# A bad entry blocked the Python writer for good

An independent test of the clients, by a model, found this.

After an entry above 64 MiB, or an entry without changes whose first attempt got `moved`, every later
append and flush failed.

**Cause.** The writer kept the entry in doubt, and judged it only after a server had called it
`invalid`. That judgement missed the count of changes. An oversized frame never gets an answer.

**Fix.** The writer checks the whole entry before it keeps or sends it: the count of changes, their
kinds, lengths and bounds, and the size. The code that dropped a bad entry afterwards is gone.

**Test.** `no_kind_of_malformed_entry_is_left_in_doubt_or_blocks_the_log`. It and
`an_invalid_append_is_never_sent_and_does_not_block_the_log` replace two tests that expected a
malformed entry to be sent.

**Cost.** One more pass over the changes of each append, which was not timed.
