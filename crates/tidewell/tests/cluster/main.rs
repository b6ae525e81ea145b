//! Servers, controllers and etcd fail and are replaced under load, and every answer is checked.

mod controllers;
mod load;
mod lone_controllers;
mod recovery;
#[expect(dead_code, reason = "the tests of the promises use the rest")]
#[path = "../promises/rig.rs"]
mod rig;
mod servers;
