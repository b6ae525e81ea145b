# Old records gave a confirmed route to a deleted incarnation

## How it showed

A backup held a generation that had never reached the index. The records were lost, the tenant was deleted, and the next
tenant of its name reached the same generation on the same server. When the backup was restored, the route named the
deleted incarnation and was confirmed. The living tenant was `no_such_tenant` for good.

## The cause

When a server registered, the leader compared only the generation that it held with the record's. They were equal, so
the record stood. The server then found its own generation in the index, which confirmed the route.

## The fix

The leader also takes a server's word if the generations are equal and the incarnations differ. A generation that a
server holds has reached the index, and the one on record may not have.

## The test

`a_holder_is_believed_about_which_tenant_has_the_generation_on_record`, in the controller's `placement::tests::rebuild`.

## What it cost

Nothing.

## Attempts to break it

An independent review read the fix, and ran the original case again together with the later changes. It found no gap.
