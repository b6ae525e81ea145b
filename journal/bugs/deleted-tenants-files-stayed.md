# A deleted tenant's files stayed on the disk

## How it showed

Its pages were still in the cache's files after the deletion, until their room was needed.

## The cause

The owner ends its attachment before it writes the tombstone. That dropped no copies, and left nothing for a later detach to find.

## The fix

`Host::resign` drops the copies as a detach does.

## The test

`a_deleted_tenants_files_leave_the_disk`.

## What the fix cost

If the deletion then fails, the tenant starts cold.
