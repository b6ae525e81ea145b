# PostgreSQL kept its timeline in a new cluster

A model that tried the product as a new user found this.

## How it showed

`tenant restore --from` brought a backup into a new cluster. PostgreSQL wrote other WAL under the names that the
original had already archived.

## The cause

A copy was recognized by the tenant's name and incarnation, and both were the same there.

## The fix

The label has the cluster's id too. A label from 0.3.0 has none, and is taken to be of this cluster, since the other
guess would cost every upgraded database its standbys and subscribers. Its first start adds the id. **A backup from
before that start still has the fault.**

The test is `no_two_copies_of_one_state_share_a_timeline_even_in_another_cluster`.

## The cost

The header has 17 more bytes, which 0.3.0 ignores.
