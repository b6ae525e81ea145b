# Charging memory at the front of a server, and keeping tokens apart

Tests with valid tokens took a server of 500 MB to 825 MB and to 732 MB, made one tenant spend
another's share, and read a tenant with its predecessor's token. The rule for the first three is that
memory is charged before it is taken, at its real size, to whoever causes it. No budget was added.

## Tables of tokens

| Option | Verdict |
|---|---|
| Allow fewer tenants on a connection | Only a few hundred fit in the 64 KiB of a connection, and the Rust client puts 4,096 on one. |
| One table for the whole server | Each connection still needs the set of tokens that it has shown. |
| Charge the table to the budget for connections' buffers | Chosen. The case peaks at 107 MB. |

## Lists of changed pages

| Option | Verdict |
|---|---|
| Reserve the longest answer when a request is admitted | 4,000 replicas that wait would reserve 264 MB, and the budget that they share with appends has at most 160 MB. |
| Borrow memory while a list is built | Not enough alone, although that was the first plan. Finished lists still pile up behind a client that does not read. |
| That, and charge a long answer until it is sent | Chosen. The request only reads, so it may still be refused then. The case peaks at 148 MB. |

Only the chosen options were built. The other figures are calculated.

## Which tenant a token is for

| Option | Verdict |
|---|---|
| Put the incarnation in the token | Tokens are issued offline, often before their tenant exists. A restore also changes the incarnation. |
| Refuse tokens from before the tenant's creation | That breaks a token which is issued just before its tenant is created. |
| Check in the controller | A client can reach a server without it, and its records may be lost. |
| Refuse tokens from before the earlier tenant's deletion, by a time in the index | Chosen. |

A connection keeps two tokens for each right: the newest, and the one that lasts longest. With the
greatest time of issue and the greatest expiry, a new token to read would revive an old one to write.

A token now [names its tenant's id](tenant-ids.md) where it can. For one that does not, this is left:

- The rule compares the issuer's clock with a server's. A token from within their skew of the
  deletion can be misjudged.
- A token that is issued after the deletion is for the next tenant. An issuer must stop renewing
  tokens for a tenant that it deletes.
- Until it expires, it counts as the same caller as the next tenant's tokens without an id.
- A deletion is dated when its commit begins. A token that is issued during that commit counts as later.

## Everything whose size a client decides

This list comes from reading `crates/base` and `crates/cluster`. Only the rows that name a bug were
measured.

| What | Charged to, or bounded by |
|---|---|
| Connections, with their TLS state, and the limiter's tables | A count that follows from `--memory-mb`, at 64 KiB or 320 KiB each; 512 for a scope |
| Known source addresses | 4,096 |
| Scopes that have lately connected | One second's connections |
| Verified tokens | A cache of 32,768 |
| A connection's table of tokens | The budget for sockets, above 5 KiB ([bug](bugs/presented-tokens-passed-the-memory-budget.md)) |
| Frames of up to 64 KiB, and TLS read-ahead | The budget for sockets; 16 KiB without room there |
| Larger frames and HTTP bodies | The budget for large requests ([bug](bugs/a-shared-connection-spent-anothers-share.md)) |
| The line for that budget | One place for each scope that has asked within 30 s |
| Reads that queue for the processor or the disk | The budget for queued reads |
| Reads that wait for log | The budget for early reads |
| Reads in progress, and their answers | The budget for active reads |
| Appends, flushes, locks, watches and lists that wait | The budget for log |
| Lists of changed pages | The pool for loads, and then the budget for sockets ([bug](bugs/lists-of-changed-pages-passed-the-memory-budget.md)) |
| Other unsent answers | The budget for sockets; a connection stops reading at 512 KiB |
| Spare buffers for answers | About 48 pages of each size on each thread |
| HTTP heads and small bodies; JSON strings; error messages | 64 KiB; 128 KiB; 4 KiB |
| HTTP answers above 64 KiB | The budget for large requests, once they are made |
| Lists of layers, and of commits | 4,096 layers at once, with four turns for encoding; 10,000 commits |
| Views that `lsn-at` and `commits` hold | They hold no memtable while they wait ([bug](bugs/requests-for-times-kept-memtables.md)) |
| The server's table of shares | Scopes that a connection still refers to; swept when it is full |
| The controller's connections and bodies | 800 MiB of connections; 64 KiB from a tenant, and 8 or 64 MiB from an administrator |
| Its held lookups, and requests that wait for its records | A semaphore each |
| Its reads of unknown names | Names that a request holds, or that were read lately; 100 reads a second |
| Its reports from clients, and its other tables | Names in its records, and servers |

Two things are bounded but not charged:

- A connection's tables of shares and of queues keep the capacity that they once needed. They have an
  entry for each tenant that had a request waiting at one time, so with tenants' tokens they are of the
  order of the table of tokens, which is charged. An administrator's are bounded by the budgets for
  waiting requests, but for each connection anew.
- Large answers to the cluster's own calls, under `/v1/internal/`. An administrator's other answers
  [are charged now](bugs/an-administrators-answers-passed-the-memory-budget.md).
