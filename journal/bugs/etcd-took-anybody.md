# Controllers could not authenticate to etcd

The manual said so, and a review of the known bugs ranked it as a security hole.

## How it showed

An etcd that demands client certificates refused the controllers. So only a firewall guarded the records and the election.

## The cause

Controllers called etcd with a client of their own, which had no certificate and did not trust `--tls-ca`. The certificates of
`token certificate` also allowed only server authentication.

## The fix

A controller, and `init --etcd`, show their certificate to an etcd that speaks TLS, and trust the cluster's authority beside the machine's.
New certificates allow client authentication too, so etcd's members can have theirs from the same keys. The manual's setup uses all that.

etcd's users and roles remain unusable, since its JSON gateway does not pass a certificate's name on.

## The test

`a_controller_leads_on_an_etcd_that_admits_only_the_clusters_certificates`, in `crates/tidewell/tests/access/commands.rs`.

## What it cost

A TLS handshake for each connection to etcd, and those last.
