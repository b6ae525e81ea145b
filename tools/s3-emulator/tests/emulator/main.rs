//! The emulator as servers and tests meet it: through `object_store` and the control API.

mod faults;
mod forged;
mod harness;
mod holds;
mod observing;
mod restart;
mod s3;
mod users;
