# A token opens an imported tenant after an adoption

An independent test of the operator's tools, by a model, found this bug. It is open, and `152a20a0` has it too.

Adopt the backup of cluster A, delete `shop`, and restore `shop` from a backup of cluster B. A's token
then reads B's pages.

By reading, the cause is in `is_another_clusters`, which needs the name's ancestry to reach back to the
backup's attach. An adoption ends that ancestry, so only the origins are compared, and both are 1.

No fix has been tried. `token_opens_an_import_after_an_adoption.py` is expected to fail.
