# The deterministic simulation

The history check runs real processes, so it tries a few hundred faults a minute and cannot repeat a
failure. We wanted millions of faults, the ones that real processes cannot be given (power cuts, clock
jumps), and failures that replay. The aim was 100,000 seeds, so a seed had to cost well under a second.

## What is real

Three seams let the same code run in both worlds: `Network` (listen, connect, HTTP), `FileSystem`
under the cache's own naming and syncing, and the `Bucket` that was already there. A server is
assembled from its `Surroundings`, which name its runtimes, so here one runtime does everything.
On the real read path this costs a branch for each call on a socket.

`reqwest` cannot be given another connector. It still builds every request, and the simulation sends
it through the pool that `reqwest` itself is made of. etcd is simulated at its JSON gateway and not at
`Storage`, so the controller's real election, lease and guarded saves run.

## Our own scheduler, not `turmoil`

We did not try `turmoil`; this is from its design. It steps every machine on every tick, so a run
costs machines times simulated milliseconds even when nothing happens, and our runs are mostly waiting
for leases and failovers. One shared runtime would skip idle time, but cannot kill or pause one
process's tasks. So each process has a paused Tokio runtime of its own, as in `turmoil`, but gets a
turn only when something arrives for it or when it has fallen 10 to 50 ms behind. That is 120 lines.
A timer may therefore be that late, which a real one may be too.

## One seed, one run

Tokio seeds `select!` from `std`'s random hash keys, and neither takes a seed on stable Rust. The
simulation's binary defines `getrandom` itself, and each seed gets a fresh process, which also resets
every static and thread-local. That left 4 of the first 40 seeds differing between runs. `foldhash` and
`quick_cache` seed themselves from addresses, and three places depended on their order: the host's
tenants, the heat tally and the cache of descriptors. With those fixed, 60 of 60 repeated.
