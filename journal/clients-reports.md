# A client's report fails no server over

A client that cannot reach a server says so when it looks up a route. The controller believed that if no client had
reached the server meanwhile, and some had reached another. On a quiet server that is always so. A token to read one
tenant therefore had the server failed over in 5 s, and the other tenants on it lost their caches and their undurable
log. The same reports also made the server count as unwell, so reports about enough servers held up the failover of one
that had really frozen.

| Option | Verdict |
|---|---|
| Believe only tokens for administration | Computes have none, so a server that is cut off from them would never be noticed. |
| Demand reports for several tenants | One customer may have several tenants, and a quiet server may have only one that is in use. |
| Have the controller connect to the port for clients | It finds a wrong `advertise`, a firewall on the server and a stuck listener. It cannot see a cut between the clients' network and the server. |
| Move only the tenant that was reported | It handles every cut, and a liar harms only its own tenant. But each idle tenant has to wait for its own clients to find the cut. |

The last two are both built, since each covers what the other lacks. While any server is reported, the controller
connects to every server's port for clients once a second. A failure counts only if another server's port has greeted,
because the controller may be kept from all of them. A confirmed report is a failover, as before.

An unconfirmed report leaves the server's health alone. It moves the reported tenant by an ordinary move, with a flush
first, at most once a minute. A liar can still do that to its own tenant, and can keep rebalancing from giving more
tenants to a server that no client at all is visiting. Without that exception, rebalancing would refill a server that is
really cut off as fast as its tenants left.
