# A confirmed route names a former owner

A run of the simulation on fresh seeds found this bug, in one seed of 1,152. It is open.

A move is cut off from the leader just after its attach, while etcd is down. The target finishes the
move by itself, and answers as generation 3. After another 0.4 s, the leader gives the route of generation 2
as confirmed. The run showed no wrong page and no loss up to then. The likely cause is the rule that lets
[a move finish without its leader](a-move-without-its-leader-stopped-the-tenant.md).

No fix has been tried. The route could be unconfirmed for as long as a move that may have attached is open.
At `46784f1f`, `scripts/simulate seed 3141592000149 --trace` shows it. It has not been shown on real processes.
