# A list is complete, or says what it may lack

## The problem

The lists of tenants, deleted tenants, branches and usage, and the console's survey, each filtered
the controller's table in their own way. All took a name of which they knew nothing for a name
without a tenant. That showed [during a restore](bugs/the-lists-omitted-a-tenant-under-restore.md),
[without records](bugs/a-controller-without-records-denied-deleted-tenants.md), [with old
records](bugs/old-records-made-the-lists-wrong-for-a-day.md) and [with a server
down](bugs/the-list-of-branches-omitted-a-silent-server.md).

## The options

Three of the answers are plain JSON arrays, which have no place for a remark. Only the last option
was built.

| Option | Verdict |
|---|---|
| Refuse every incomplete list | One damaged head, or an outage of the store, leaves an operator with no list. |
| Turn the arrays into objects | Every program breaks, even on a sound cluster. |
| Add a header | Existing programs, and library calls that return a `Vec`, still take a short list for the whole. |
| **Refuse only the form that cannot tell, and add one that can** | Chosen. The commands and the console use the second form. |

## The rule

`placement/census.rs` decides for all lists. To keep refusals rare, it lists whatever is known. A
name that is being changed is listed as it was, and a damaged tenant is listed if the records have
it. A request also waits a second for gaps to close.

## Wrong guesses

Waiting for the first scan seemed enough. But the scan finds only names without a record, and an old
record that calls a name deleted was not checked for a day.

For branches, noting which servers did not answer seemed enough. But a server that answers may still
be attaching a branch, so each tenant must be accounted for.
