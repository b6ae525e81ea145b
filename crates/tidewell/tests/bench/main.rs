//! `tidewell bench` on real processes: it passes an honest cluster, and catches one that is not.

mod catches;
mod guest;
mod harness;
mod proxy;
mod runs;
