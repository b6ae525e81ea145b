//! Stampedes, restarts, hung stores and unruly clients, against real processes.
//!
//! Three sizes come from the environment, and their defaults keep the suite light:
//! `TIDEWELL_TEST_LAYER_MB` (24), `TIDEWELL_TEST_FILES` (3,000) and `TIDEWELL_TEST_TENANTS` (2,000).

mod bad_disk;
mod clients;
mod leader_change;
mod queues;
mod restart;
mod rig;
mod stampede;
mod trouble;
mod wire;
