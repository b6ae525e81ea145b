# The cuts of many tenants took a server past its memory

## How it showed

Each of 64 tenants had 2,700 pages with 111 records above the base, and appended one more record to each. Those 2.4 MB of appends took a
server with `--memory-mb 500` to between 900 and 1,370 MB.

## The cause

A record of 14 bytes can cause a cut of 8 KB, after its append has been admitted and answered. The only bound on cuts was for each
memtable, and was a quarter of the whole server's memory for log. Nothing bounded the cuts that waited for the store either: each
tenant could have 16, with a page each, and kept the futures of 256.

## The fix

No cut is made while the log of all tenants takes seven eighths of its memory. That is checked before the page is built, and again
before it is stored. The last eighth is left to appends. At most 256 cuts of the whole server wait for the disk or the store, and the
others hold only a page number and a position. The same appends now take the server to 218 MB.

## The test

`the_cuts_of_many_tenants_at_once_stay_within_the_memory_for_log` in `tenant/tests/tenant/admission.rs`.

## What it cost

While the memory for log is nearly full, chains stay long until a later cut or a merge. Reads of them are slower, and still exact.
