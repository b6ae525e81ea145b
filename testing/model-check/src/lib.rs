//! A model of `docs/index-protocol.md`, which `stateright` runs in every order.
//!
//! A few processes, each with one [`Order`] from the controller, share one tenant's name in one
//! bucket. Any of them may take the next step, and so may any write that is on its way. That covers
//! the faults without naming them: a process that crashed is one that takes no more steps, a restart
//! is another process, and a request that timed out is one that has not landed yet.
//!
//! A second model, [`Requests`], has the controller too, and checks the rules of deletion and creation.
//!
//! They share no code with the server. `journal/index-model.md` says what they leave out.

mod bucket;
mod claim;
mod flaw;
mod owner;
mod promises;
mod requests;
mod world;

pub use claim::Order;
pub use flaw::Flaw;
pub use promises::Promise;
pub use requests::{Cluster, RequestFlaw, RequestPromise, RequestStep, Requests};
pub use world::{Protocol, Step, World};
