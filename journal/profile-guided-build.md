# A profile-guided build

## The problem

The server's profile is flat: [no function of a read thread](resting-between-rounds.md) has more than 7% of its time. A compiler
that knows the hot paths often helps such code, and we guessed at 15 to 20% of the time outside the kernel.

## What was built

`scripts/build-profiled` builds an instrumented program, runs `bench/workloads/training.toml` on it, and builds again with the
counts. That takes about six minutes on 16 cores. A stored profile would not do, since it depends on the compiler's version and on
the names that it gives to functions.

**Rust 1.95 crashes if it is also asked for thin LTO.** It did so on two machines, in LLVM's code generation for the last crate.
Turning off the promotion of indirect calls, branch folding, or the optimization of cold code for size did not help. So the script
turns LTO off. Fat LTO with one unit of code generation builds without a profile, but its only timed run met a busy host.

## Results

These are runs of 50 s of half of the soak, in turns, on Emerald Rapids at `f8e00994`. The host withheld under 0.01 cores, and other
tests ran on other cores. No read failed or was wrong.

| Build | Cores | Of the read threads | p99, ms |
|---|--:|--:|--:|
| Thin LTO, the default | 3.44; 3.23 | 1.56; 1.45 | 0.67; 0.56 |
| With the profile, and no LTO | 2.92; 3.34 | 1.27; 1.52 | 1.21; 0.56 |

**No gain is proven.** The means differ by 6%, and the ranges overlap. So the packages do not use the script. It has not been
timed at the full load, nor on AMD EPYC.
