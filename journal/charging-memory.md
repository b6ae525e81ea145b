# Charging memory before it is allocated

This follows [owned-memory.md](owned-memory.md), and replaces its watchdog.

## The problem

An operator must be able to give `--memory-mb` to the kernel as a limit. A watchdog measured the process every 25 ms
and shrank the cache afterwards, and nothing stopped the process from growing meanwhile. `stall.toml` peaked at 8.1 to
8.3 GB of 8, `memory-1000.toml` at 1,069 to 1,158 MB, and `memory-500.toml` at 818 to 1,191 MB.

## What there is now

[architecture.md](../docs/architecture.md#holding-the-process-to---memory-mb) has the four steps: every allocation is
charged, the cache gives way, bulk work pauses until it has, and the other budgets are cut when the cache has little left.
