//! Tenants on a real disk and a bucket in memory, checked against a plain model.
//! `docs/testing.md` says which test guards against what.

mod admission;
mod checked;
mod churn;
mod compaction;
mod crash;
mod damage;
mod depth;
mod durability;
mod footprint;
mod horizon;
mod images;
mod large_requests;
mod leaks;
mod leases;
mod limits;
mod long_jobs;
mod memory;
mod model;
mod overload;
mod packed;
mod preemption;
mod random;
mod read_memory;
mod reads;
mod record_cache;
mod server;
mod sparing;
mod stress;
mod threads;
mod timed_disk;
mod tip;
mod turns;
mod upgrade;
mod verify;
mod warming;
