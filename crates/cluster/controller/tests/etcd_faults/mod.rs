//! Faults of etcd, and of the leader that it has chosen.

mod election;
mod records;
mod succession;
